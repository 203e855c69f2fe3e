package apply

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/text/encoding/unicode"
)

func TestAFileIsKnownForWhoseItIsHoweverItWasSaved(t *testing.T) {
	for text, want := range map[string]kind{"apiVersion: v1\nkind: Pod\n": foreign, "# web\napiVersion: lodestar/v1\nmoons: 2\n": ours} {
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		if err != nil {
			t.Fatal(err)
		}
		for _, saved := range []string{text, "\ufeff" + text, strings.ReplaceAll(text, "\n", "\r"), wide} {
			path := filepath.Join(t.TempDir(), "a.yaml")
			if err := os.WriteFile(path, []byte(saved), 0o600); err != nil || kindOf(path) != want {
				t.Errorf("%q is of kind %d: %v", saved, kindOf(path), err)
			}
		}
	}
}

func TestADirectoryIsReadWhateverItsSubdirectoriesAreCalled(t *testing.T) {
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	for _, name := range []string{"caf\xe9/a.yaml", "chart\xe9/Chart.yaml", ".git/b.yaml"} {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700); err != nil {
			t.Skip(err) // Not every file system takes such a name.
		}
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	for _, root := range []string{dir, dir + "/", link} {
		if names, _, _, err := yamlUnder(root); err != nil || !slices.Equal(names, []string{"caf\xe9/a.yaml"}) {
			t.Errorf("under %s: %q, %v", root, names, err)
		}
	}
}

func TestAnAppFileInsideAnotherAppsArtifactIsPassedOver(t *testing.T) {
	dir := t.TempDir()
	file := func(name, artifact string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("metadata: {name: " + name + "}\nspec: {artifact: " + artifact + ", command: [sh], targets: {clusters: [a]}}\n")}
	}
	err := os.CopyFS(dir, fstest.MapFS{
		"web.yaml": file("web", "src"), "src/examples/demo.yaml": file("demo", ".."), "src/broken.yaml": {Data: []byte("apiVersion: lodestar/v1\n")},
		"tools/a.yaml": file("a", "."), "tools/b.yaml": file("b", "."),
	})
	read, unread := Read(dir, nil)
	var apps []string
	for _, file := range read.Files {
		apps = append(apps, file.Metadata.Name)
	}
	if err != nil || unread != nil || !slices.Equal(apps, []string{"a", "b", "web"}) {
		t.Errorf("it read %v: %v, %v", apps, err, unread)
	}
}

func TestOnlyAClustersOwnArtifactHidesAnAppFile(t *testing.T) {
	dir := t.TempDir()
	app := func(name, artifact string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte("metadata: {name: " + name + "}\nspec: {artifact: '" + artifact + "', command: [sh], targets: {clusters: [moon]}}\n")}
	}
	if err := os.CopyFS(dir, fstest.MapFS{
		"uplink.yaml": app("uplink", "uplink-$(LODESTAR_CLUSTER)"), "uplink-moon/example.yaml": app("example", "../src"),
		"uplink-monitor.yaml": app("monitor", "src"), "uplink-tools/tools.yaml": app("tools", "../src"), "src/run.sh": {},
	}); err != nil {
		t.Fatal(err)
	}
	read, err := Read(dir, func() ([]string, error) { return []string{"moon"}, nil })
	if want := []string{filepath.Join(dir, "uplink-moon/example.yaml")}; err != nil || len(read.Files) != 3 || !slices.Equal(read.Shipped, want) {
		t.Errorf("%d files were read, and %v passed over: %v", len(read.Files), read.Shipped, err)
	}
}
