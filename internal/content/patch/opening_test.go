package patch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

func tarOf(t *testing.T, members, size int) []byte {
	files := Files{}
	for i := range members {
		files[fmt.Sprint(i)] = patchtest.Random(uint64(i), size)
	}
	return patchtest.Tar(t, files)
}

// forestOf has one release, both as the target and as a base.
func forestOf(t *testing.T, files Files) forest {
	s := new(store)
	entries := s.add(t, files).Entries()
	f := forest{ctx: t.Context(), version: version.Newest, source: s, memory: NewBudget(ApplyMemory), store: scratch.New(t.TempDir(), maxScratch)}
	f.roots = []*node{newRoot(0, entries).filled(), newRoot(1, entries).filled()}
	t.Cleanup(func() { patchtest.Must(t, f.store.Close()) })
	return f
}

func TestArchivesOfBothSidesAreOpenedOnlyWhileTheirMembersFit(t *testing.T) {
	for range 20 {
		m := maker{forest: forestOf(t, Files{"a.tar": tarOf(t, 60, 1), "b.tar": tarOf(t, 50, 1), "c.tar": tarOf(t, 5, 1)})}
		left := sides{58, 70}
		targets, bases, err := m.openWithin(&left, m.roots[0].parts, m.roots[1].parts)
		if err != nil || len(targets) != 52 || len(bases) != 62+7 || left != (sides{6, 1}) {
			t.Fatalf("it opened %d and %d parts, and has %v left: %v", len(targets), len(bases), left, err)
		}
	}
}

func TestAnArchiveOfManyMembersWaitsForMemory(t *testing.T) {
	files := Files{}
	for i := range 1100 {
		files[fmt.Sprintf("%01000d", i)] = nil
	}
	many, few := patchtest.Zip(t, files), patchtest.Zip(t, Files{"one": bytes.Repeat([]byte("x"), 99)})
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		f := forestOf(t, Files{"few.zip": few, "many.zip": many})
		f.ctx, f.memory = ctx, NewBudget(64<<20)
		_, err := f.memory.take(ctx, 64<<20)
		patchtest.Must(t, err, f.open(f.roots[1].parts[0], false))
		if err := f.open(f.roots[1].parts[1], false); !errors.Is(err, context.DeadlineExceeded) || f.roots[1].parts[0].format != container.Zip {
			t.Errorf("with all the memory taken, opening gave %v", err)
		}
	})
}
