package apply

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"lodestar/api"
)

func appOn(name, clusters string) *fstest.MapFile {
	return &fstest.MapFile{Data: []byte("metadata: {name: " + name + "}\nspec: {artifact: src, command: [sh], targets: {clusters: [" + clusters + "]}}\n")}
}

func TestOneFileOfASubdirectoryStaysInItsDirectorysSet(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{"web/app.yaml": appOn("web", "a, b"), "log/app.yaml": appOn("log", "a")}); err != nil {
		t.Fatal(err)
	}
	whole, err := Read(root, nil)
	if err != nil {
		t.Fatal(err)
	}
	name := whole.Set("", nil, nil).Name
	for app, before := range map[string][]string{"web": {"a"}, "log": {"a", "b"}} {
		one, err := Read(filepath.Join(root, app, "app.yaml"), nil)
		if err != nil {
			t.Fatal(err)
		}
		set := one.Set("", []api.Claim{{App: app, Set: name, File: app + "/app.yaml", Clusters: before, Targets: api.Targets{Clusters: before}}}, nil)
		if err := set.CheckPrune(); set.Name != name || err != nil {
			t.Errorf("%s is in the set %s: %v", app, set.Name, err)
		}
	}
}

func TestALinkedSubdirectoryIsNamed(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{"prod/a.yaml": appOn("a", "a"), "common/b.yaml": appOn("b", "a")}); err != nil {
		t.Fatal(err)
	}
	for link, target := range map[string]string{"common": "../common", "src": t.TempDir()} {
		if err := os.Symlink(target, filepath.Join(root, "prod", link)); err != nil {
			t.Fatal(err)
		}
	}
	if dir, err := Read(filepath.Join(root, "prod"), nil); err != nil || !slices.Equal(dir.Linked, []string{filepath.Join(root, "prod", "common")}) {
		t.Errorf("it names %q: %v", dir.Linked, err)
	}
}

func TestAnAppIsNotPrunedWhileAFileThatIsPassedOverDescribesIt(t *testing.T) {
	asJSON := &fstest.MapFile{Data: []byte(`{"metadata": {"name": "shop"}, "spec": {"artifact": "src", "command": ["sh"], "targets": {"clusters": ["a"]}}}`)}
	for name, c := range map[string]struct {
		file   *fstest.MapFile
		prunes bool
	}{
		"chart/app.yaml":    {appOn("shop", "a"), false},
		"shop.json":         {asJSON, false},
		"src/shop.json":     {asJSON, true},
		"chart/values.yaml": {&fstest.MapFile{Data: []byte("{{ .shop }}: [")}, true},
	} {
		root := t.TempDir()
		if err := os.CopyFS(root, fstest.MapFS{"web.yaml": appOn("web", "a"), "chart/Chart.yaml": {}, name: c.file}); err != nil {
			t.Fatal(err)
		}
		dir, err := Read(root, nil)
		if err != nil || len(dir.Files) != 1 || c.prunes != (len(dir.Strays) == 0) {
			t.Fatalf("with %s, it read %d files and names %v: %v", name, len(dir.Files), dir.Strays, err)
		}
		claims := []api.Claim{{App: "shop", Set: "mine", File: "shop.yaml", Clusters: []string{"a"}}}
		if err := dir.Set("mine", claims, nil).CheckPrune(); c.prunes != (err == nil) {
			t.Errorf("with %s: %v", name, err)
		}
	}
}

func TestLinksHideNeitherAShippedFileNorAStrayOne(t *testing.T) {
	root := t.TempDir()
	web := &fstest.MapFile{Data: []byte("metadata: {name: web}\nspec: {artifact: ../../deploy/files, command: [sh], targets: {clusters: [a]}}\n")}
	if err := os.CopyFS(root, fstest.MapFS{"v2/deploy/apps/web.yaml": web, "v2/deploy/files/example.yaml": appOn("example", "a"), "shop": appOn("shop", "a")}); err != nil {
		t.Fatal(err)
	}
	for link, target := range map[string]string{"current": "v2/deploy", "v2/deploy/shop.json": "../../shop"} {
		if err := os.Symlink(target, filepath.Join(root, link)); err != nil {
			t.Fatal(err)
		}
	}
	dir, err := Read(filepath.Join(root, "current"), nil)
	if err != nil || len(dir.Files) != 1 || len(dir.Shipped) != 1 {
		t.Errorf("it read %d files, and took %v for shipped: %v", len(dir.Files), dir.Shipped, err)
	}
	if len(dir.Strays) != 1 || dir.Strays[0].App != "shop" {
		t.Errorf("the strays are %v", dir.Strays)
	}
}

func TestAShippedFileIsPassedOverHoweverItsArtifactIsNamed(t *testing.T) {
	for _, c := range []struct{ artifact, from string }{
		{"../latest", "v2/deploy"}, {"../../deploy/files", "current"}, {"ROOT/v2/deploy/files", "current"}, {"ROOT/current/files", "v2/deploy"},
	} {
		root := t.TempDir()
		web := "metadata: {name: web}\nspec: {artifact: '" + strings.Replace(c.artifact, "ROOT", root, 1) + "', command: [sh], targets: {clusters: [a]}}\n"
		if err := errors.Join(
			os.CopyFS(root, fstest.MapFS{"v2/deploy/apps/web.yaml": {Data: []byte(web)}, "v2/deploy/files/example.yaml": appOn("example", "a")}),
			os.Symlink("v2/deploy", filepath.Join(root, "current")), os.Symlink("files", filepath.Join(root, "v2/deploy/latest")),
		); err != nil {
			t.Fatal(err)
		}
		t.Chdir(filepath.Join(root, c.from))
		if dir, err := Read(".", nil); err != nil || len(dir.Files) != 1 || len(dir.Shipped) != 1 {
			t.Errorf("with %+v, it read %d files, and took %v for shipped: %v", c, len(dir.Files), dir.Shipped, err)
		}
	}
}
