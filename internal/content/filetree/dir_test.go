package filetree

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestADirectorysNamesNeedNotBeUTF8(t *testing.T) {
	dir := t.TempDir()
	const name = "caf\xe9/menu"
	if err := errors.Join(os.Mkdir(filepath.Join(dir, filepath.Dir(name)), 0o700), os.WriteFile(filepath.Join(dir, name), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if tree, err := Dir(dir); err != nil || !slices.Equal(tree.Names(), []string{name}) {
		t.Errorf("it lists %q: %v", tree.Names(), err)
	}
}
