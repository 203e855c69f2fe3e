package ondisk

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/release"
)

func TestAReleaseTakesItsUnchangedFilesFromASpareTree(t *testing.T) {
	agent, top := newSite(t, 1)[3], t.TempDir()
	names := []string{"back", "changed", "damaged", "linked", "same"}
	lay := func(dir string, texts ...string) release.Laid {
		var entries []release.Entry
		for i, text := range texts {
			chunks, err := release.Split([]byte(names[i]+text), agent.store)
			ok(t, err)
			entries = append(entries, release.Entry{Path: names[i], Mode: 0o644, Chunks: chunks})
		}
		m, err := release.New(entries)
		ok(t, errors.Join(err, agent.commit(m)))
		return release.Laid{Release: m.ID(), Dir: top + "/" + dir}
	}
	spare, kept, next := lay("spare", "1", "1", "", "", ""), lay("kept", "2", "2", "", "", ""), lay("next", "1", "3", "", "", "")
	long := time.Unix(1e9, 0)
	derive := func(meddle func() error) (moved, old []string) {
		ok(t, errors.Join(release.Remove(next.Dir), agent.Install(spare.Release, spare.Dir, -1, -1), agent.Install(kept.Release, kept.Dir, -1, -1)))
		was := map[string]os.FileInfo{}
		for _, name := range names {
			ok(t, errors.Join(os.Chtimes(spare.Dir+"/"+name, long, long), os.Chtimes(kept.Dir+"/"+name, long, long)))
			held, err := os.Open(spare.Dir + "/" + name) // so that no new file gets its inode's number
			ok(t, err)
			defer held.Close()
			was[name], _ = held.Stat()
		}
		ok(t, errors.Join(meddle(), agent.Derive(next.Release, next.Dir, kept, spare, -1, -1), agent.Install(next.Release, next.Dir, -1, -1)))
		if m, err := release.Read(t.Context(), next.Dir, release.Discard); err != nil || m.ID() != next.Release {
			t.Errorf("the new tree is not the release: %v", err)
		}
		if got := filesOf(t, next.Dir, isLinked); got != nil {
			t.Errorf("%v have a second link", got)
		}
		return filesOf(t, next.Dir, func(info os.FileInfo) bool { return os.SameFile(info, was[info.Name()]) }),
			filesOf(t, next.Dir, func(info os.FileInfo) bool { return info.ModTime().Equal(long) })
	}
	moved, old := derive(func() error { return os.Link(spare.Dir+"/linked", top+"/link") })
	if !slices.Equal(moved, []string{"back", "damaged", "same"}) || !slices.Equal(old, []string{"damaged", "linked", "same"}) {
		t.Errorf("%v are moved, and %v keep their times", moved, old)
	}
	derive(func() error { return os.WriteFile(spare.Dir+"/damaged", []byte("DAMAGED"), 0) })
}

func TestASpareIsFilledOnlyWhileTheDepotHasNoOtherWork(t *testing.T) {
	agent, top := newSite(t, 1)[3], t.TempDir()
	chunks, err := release.Split([]byte("text"), agent.store)
	ok(t, err)
	m, err := release.New([]release.Entry{{Path: "file", Mode: 0o644, Chunks: chunks}})
	ok(t, errors.Join(err, agent.commit(m)))
	spares, spare := SparesOf(agent.Depot), release.Laid{Release: m.ID(), Dir: top + "/spare"}
	if _, worth := spares.Worth(m.ID()); worth {
		t.Error("four bytes are worth a spare")
	}
	_, end := agent.work(t.Context(), 1)
	ctx, cancel := context.WithTimeout(t.Context(), 3*idleLook)
	defer cancel()
	if err := spares.Fill(ctx, spare, release.Laid{}, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("beside other work it ended with %v", err)
	}
	end()
	ok(t, spares.Fill(t.Context(), spare, release.Laid{}, nil))
	_, err = release.Verify(t.Context(), spare.Dir, m, release.Chunk.Is)
	ok(t, err)
}
