package apply

import (
	"os"
	"path/filepath"
	"slices"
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
	whole, err := Read(root)
	if err != nil {
		t.Fatal(err)
	}
	name := whole.Set("", nil, nil).Name
	for app, before := range map[string][]string{"web": {"a"}, "log": {"a", "b"}} {
		one, err := Read(filepath.Join(root, app, "app.yaml"))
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
	if dir, err := Read(filepath.Join(root, "prod")); err != nil || !slices.Equal(dir.Linked, []string{filepath.Join(root, "prod", "common")}) {
		t.Errorf("it names %q: %v", dir.Linked, err)
	}
}
