package ondisk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

func TestAnInstalledReleaseIsClosedToOtherUsers(t *testing.T) {
	agent, s, dir := newSite(t, 1)[3], newSample(t, []byte("private")), filepath.Join(t.TempDir(), "release")
	agent.plant(t, s)
	ok(t, agent.Install(s.ID(), dir, os.Getuid(), os.Getgid()))
	info, err := os.Stat(dir)
	if ok(t, err); info.Mode().Perm() != 0o700 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

func TestANewTreeSharesOnlyWhatIsUnchangedAndThatNoAppCanWrite(t *testing.T) {
	agent, top := newSite(t, 1)[3], t.TempDir()
	type file struct {
		path, text string
		mode       uint32
	}
	plant := func(files ...file) digest.Sum {
		var entries []release.Entry
		for _, f := range files {
			chunks, err := release.Split([]byte(f.text), agent.store)
			ok(t, err)
			entries = append(entries, release.Entry{Path: f.path, Mode: f.mode, Chunks: chunks})
		}
		m, err := release.New(entries)
		ok(t, errors.Join(err, agent.commit(m)))
		return m.ID()
	}
	large := string(noise(1, 12<<20))
	old := plant(file{"changed", "1", 0o644}, file{"large", large, 0o755}, file{"mode", "m", 0o644}, file{"moves", "v", 0o644},
		file{"open", "o", 0o666}, file{"private", "p", 0o600}, file{"same", "s", 0o644}, file{"this", "old", 0o644}, file{"this.next", "new", 0o644})
	next := plant(file{"changed", "2", 0o644}, file{"copy", "s", 0o644}, file{"large", large, 0o755}, file{"mode", "m", 0o755}, file{"moved", "v", 0o644},
		file{"open", "o", 0o666}, file{"private", "p", 0o600}, file{"same", "s", 0o644}, file{"this", "new", 0o644})
	ok(t, agent.Install(old, top+"/old", -1, -1))
	shared := func(dir string) (names []string) {
		ok(t, errors.Join(agent.Derive(next, dir, old, top+"/old", -1, -1), agent.Install(next, dir, -1, -1)))
		if m, err := release.Read(t.Context(), dir, release.Discard); err != nil || m.ID() != next {
			t.Errorf("it is not the release: %v", err)
		}
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1 {
				names = append(names, entry.Name())
			}
		}
		return names
	}
	if got := shared(top + "/next"); !slices.Equal(got, []string{"large", "moved", "same"}) {
		t.Errorf("it shares %v", got)
	}
	ok(t, os.WriteFile(top+"/old/same", []byte("x"), 0))
	if got := shared(top + "/beside damage"); got != nil {
		t.Errorf("it shares %v with a damaged tree", got)
	}
}
