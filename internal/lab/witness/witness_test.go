package witness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnyChangeToTheFilesChangesTheirHash(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	seen := map[string]int{}
	for i, change := range []func() error{
		func() error { return os.WriteFile(file, []byte("one"), 0o644) },
		func() error { return os.WriteFile(file, []byte("two"), 0o644) },
		func() error { return os.Truncate(file, 2) },
		func() error { return os.Chmod(file, 0o755) },
		func() error { return os.Symlink("here", link) },
		func() error { return errors.Join(os.Remove(link), os.Symlink("there", link)) },
		func() error { return os.Mkdir(filepath.Join(dir, "empty"), 0o755) },
		func() error { return os.Rename(file, filepath.Join(dir, "filed")) },
	} {
		if err := change(); err != nil {
			t.Fatal(err)
		}
		hash, err := HashFiles(dir)
		if earlier, repeated := seen[hash]; err != nil || repeated {
			t.Errorf("change %d gave the hash of change %d, or failed: %v", i, earlier, err)
		}
		seen[hash] = i
	}
}
