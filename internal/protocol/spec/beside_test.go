package spec_test

import (
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/protocol/spec"
)

// linkedTree has current -> v2/deploy, whole -> v2, and a decoy beside the links for each file of v2.
func linkedTree(t *testing.T) string {
	t.Helper()
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"v2/deploy/app.yaml": "metadata: {name: web}\nspec:\n  artifact: ../build\n  command: [./run]\n  secrets: {TOKEN: {file: ../token}}\n",
		"v2/build/run":       "new",
		"v2/token":           "the right token",
		"build/run":          "old",
		"token":              "another's token",
		"only-beside":        "",
	} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for link, target := range map[string]string{"current": "v2/deploy", "whole": "v2"} {
		if err := os.Symlink(target, filepath.Join(root, link)); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestAnAppFileInALinkedDirectoryNamesItsOwnParentsFiles(t *testing.T) {
	root := linkedTree(t)
	file, err := spec.ReadApp(filepath.Join(root, "current/app.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if want := filepath.Join(root, "v2/build"); file.Spec.Artifact != want {
		t.Errorf("the artifact is %s, want %s", file.Spec.Artifact, want)
	}
	if got := file.Secrets["TOKEN"]; got != "the right token" {
		t.Errorf("the secret is %q", got)
	}
}

func TestAPathKeepsTheLinksThatLeadToTheSamePlace(t *testing.T) {
	root := linkedTree(t)
	for _, c := range []struct{ file, path, want string }{
		{"current/app.yaml", "./dist", "current/dist"},
		{"whole/deploy/app.yaml", "../build", "whole/build"},
		{"current/app.yaml", "../only-beside", "v2/only-beside"},
	} {
		if got := spec.Beside(filepath.Join(root, c.file), c.path); got != filepath.Join(root, c.want) {
			t.Errorf("%s in %s is %s, want %s", c.path, c.file, got, c.want)
		}
	}
}
