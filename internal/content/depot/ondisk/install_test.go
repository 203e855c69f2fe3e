package ondisk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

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

func TestANewTreeSharesNoInodeAndKeepsTheTimesOfUnchangedFiles(t *testing.T) {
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
	long := time.Unix(1e9, 0)
	for _, name := range filesOf(t, top+"/old", func(os.FileInfo) bool { return true }) {
		ok(t, os.Chtimes(top+"/old/"+name, long, long))
	}
	ok(t, errors.Join(agent.Derive(next, top+"/next", release.Laid{Release: old, Dir: top + "/old"}, release.Laid{}, -1, -1), agent.Install(next, top+"/next", -1, -1)))
	if got := filesOf(t, top+"/next", func(info os.FileInfo) bool { return info.ModTime().Equal(long) }); !slices.Equal(got, []string{"large", "moved", "same"}) {
		t.Errorf("%v keep their times", got)
	}
	// Two apps use one release of Files, and then one of them the next.
	ok(t, errors.Join(agent.Share(old, top+"/a", digest.Sum{}, ""), agent.Share(old, top+"/b", old, top+"/a"), agent.Share(next, top+"/c", old, top+"/a")))
	ok(t, os.WriteFile(top+"/old/same", []byte("x"), 0))
	ok(t, errors.Join(agent.Derive(next, top+"/beside damage", release.Laid{Release: old, Dir: top + "/old"}, release.Laid{}, -1, -1), agent.Install(next, top+"/beside damage", -1, -1)))
	for _, dir := range []string{"old", "next", "a", "b", "c", "beside damage"} {
		if got := filesOf(t, top+"/"+dir, isLinked); got != nil {
			t.Errorf("in %s, %v have a second link", dir, got)
		}
	}
	for _, dir := range []string{"next", "beside damage"} {
		if m, err := release.Read(t.Context(), top+"/"+dir, release.Discard); err != nil || m.ID() != next {
			t.Errorf("%s is not the release: %v", dir, err)
		}
	}
	ok(t, release.Remove(top))
}

func isLinked(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink > 1 }

func filesOf(t *testing.T, dir string, picks func(os.FileInfo) bool) (names []string) {
	entries, err := os.ReadDir(dir)
	ok(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && !info.IsDir() && picks(info) {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestATreeThatIsLinkedFromAnotherGetsItsOwnFilesAndKeepsItsOwnLinks(t *testing.T) {
	agent, top := newSite(t, 1)[3], t.TempDir()
	chunks, err := release.Split([]byte("weights"), agent.store)
	ok(t, err)
	m, err := release.New([]release.Entry{
		{Path: "model", Mode: 0o644, Chunks: chunks}, {Path: "tool", Mode: 0o755, Chunks: chunks}, {Path: "twin", Kind: release.HardLink, Link: "tool"},
	})
	ok(t, errors.Join(err, agent.commit(m), agent.Install(m.ID(), top+"/tree", -1, -1)))
	before, err := os.Stat(top + "/tree/tool")
	ok(t, err)
	ok(t, agent.Install(m.ID(), top+"/tree", -1, -1))
	if after, err := os.Stat(top + "/tree/tool"); err != nil || !os.SameFile(before, after) {
		t.Error("it is written again for its own link")
	}
	ok(t, errors.Join(os.Link(top+"/tree/model", top+"/model"), agent.Install(m.ID(), top+"/tree", -1, -1)))
	if got := filesOf(t, top+"/tree", isLinked); !slices.Equal(got, []string{"tool", "twin"}) {
		t.Errorf("%v have a second link", got)
	}
}

func TestAWholeTreePassesItsCheckThoughTheOnlyManifestIsDamaged(t *testing.T) {
	agent, s, dir := newSite(t, 1)[3], newSample(t, []byte("text")), t.TempDir()+"/tree"
	id := s.ID()
	agent.plant(t, s)
	agent.Retain([]digest.Sum{id})
	ok(t, agent.Install(id, dir, -1, -1))
	ok(t, os.WriteFile(agent.config.Dir+"/store/manifests/"+id.String(), []byte("rot"), 0o600))
	s.Manifest = nil
	runtime.GC() // the manifest leaves memory
	if ok(t, agent.Install(id, dir, -1, -1)); !agent.Has(id) {
		t.Error("the release has not been mended")
	}
	agent.Retain(nil)
	eventually(t, "the copy has gone with its release", func() bool { return manifestCopies{agent.Depot}.find(id) == nil })
}
