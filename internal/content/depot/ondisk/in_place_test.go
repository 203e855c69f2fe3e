package ondisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

func TestMendingLeavesARunningInstanceItsDirectories(t *testing.T) {
	agent, source, outside := newSite(t, 1)[3], t.TempDir(), t.TempDir()
	for _, name := range []string{"inner/sound", "inner/damaged", "gone/file", "swapped/file", "file"} {
		ok(t, errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o755), os.WriteFile(filepath.Join(source, name), []byte(name), 0o644)))
	}
	m, err := release.Read(t.Context(), source, agent.store)
	ok(t, errors.Join(err, agent.commit(m)))
	for name, lay := range map[string]func(string) error{
		"installed": func(dir string) error { return agent.Install(m.ID(), dir, -1, -1) },
		"shared":    func(dir string) error { return agent.Share(m.ID(), dir, digest.Sum{}, "") },
	} {
		dir := filepath.Join(t.TempDir(), name)
		t.Cleanup(func() { ok(t, release.Remove(dir)) })
		ok(t, lay(dir))
		inner, err := os.OpenRoot(dir + "/inner")
		ok(t, errors.Join(err, os.Chmod(dir, 0o755), os.Chmod(dir+"/inner/damaged", 0o644), os.WriteFile(dir+"/inner/damaged", []byte("x"), 0)))
		defer inner.Close()
		ok(t, errors.Join(release.Remove(dir+"/gone"), release.Remove(dir+"/swapped"), os.Symlink(outside, dir+"/swapped"), os.Remove(dir+"/file"), os.MkdirAll(dir+"/file/a", 0o755)))
		ok(t, lay(dir))
		for _, path := range []string{"inner/sound", "inner/damaged"} {
			if text, err := inner.ReadFile(filepath.Base(path)); string(text) != path {
				t.Errorf("%s: %s has %q: %v", name, path, text, err)
			}
		}
		for _, path := range []string{"gone/file", "swapped/file", "file"} {
			if text, err := os.ReadFile(filepath.Join(dir, path)); string(text) != path {
				t.Errorf("%s: %s has %q: %v", name, path, text, err)
			}
		}
		if strays, _ := os.ReadDir(outside); len(strays) > 0 {
			t.Errorf("%s: it wrote %v through a link", name, strays)
		}
	}
}
