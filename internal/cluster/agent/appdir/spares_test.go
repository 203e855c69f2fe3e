package appdir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/loop/looptest"
)

// yard is a Tree of one app, whose installs and Copier only note what they are asked. Releases are numbered.
type yard struct {
	*Tree
	looptest.Loop
	t          *testing.T
	free, held atomic.Int64
	// busy keeps a fill from ending.
	busy  atomic.Bool
	mu    sync.Mutex
	steps []string
}

const plenty = 100 << 30

func newYard(t *testing.T, dir string) *yard {
	y := &yard{Loop: looptest.New(t, 1), t: t}
	y.free.Store(plenty)
	var err error
	y.Tree, err = OpenPerApp(y.Loop.Loop, dir, func(_ string, id digest.Sum, dir string) error {
		spare := y.Spare(dir)
		y.note("lay out %d from %d", id[0], spare.Release[0])
		if spare.Dir != "" {
			return os.Rename(spare.Dir, dir)
		}
		return os.Mkdir(dir, 0o700)
	}, y)
	if err != nil {
		t.Fatal(err)
	}
	y.spares.room = func() room { return room{free: y.free.Load(), size: plenty} }
	return y
}

func (y *yard) note(format string, args ...any) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.steps = append(y.steps, fmt.Sprintf(format, args...))
}

func (y *yard) Hold(digest.Sum) func() {
	y.held.Add(1)
	return func() { y.held.Add(-1) }
}

func (y *yard) Worth(digest.Sum) (int64, bool) { return 1000, true }

func (y *yard) Prune(spare release.Laid, to digest.Sum) error {
	y.note("prune %d to %d", spare.Release[0], to[0])
	return nil
}

func (y *yard) Fill(ctx context.Context, spare, _ release.Laid, admit func(int64) error) error {
	if err := errors.Join(os.MkdirAll(spare.Dir, 0o700), admit(plenty/10)); err != nil {
		return err
	}
	busy := y.busy.Load()
	y.note("fill %d", spare.Release[0])
	if busy {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

// expect waits for some steps, and for the trash to hold so many spares, each with its release held.
func (y *yard) expect(spares int, steps ...string) {
	y.t.Helper()
	y.Await(func() bool {
		trash, _ := filepath.Glob(y.Own("trash", "*"))
		y.mu.Lock()
		defer y.mu.Unlock()
		return len(y.steps) >= len(steps) && len(trash) == spares && y.held.Load() == int64(spares) && y.spares.filling == (y.busy.Load() && spares > 0)
	})
	y.mu.Lock()
	defer y.mu.Unlock()
	if !slices.Equal(y.steps, steps) {
		y.t.Fatalf("it did %q, not %q", y.steps, steps)
	}
	y.steps = nil
}

// layOut is the beginning of a rollout, and settle its end.
func (y *yard) layOut(previous, good, next byte) {
	y.KeepSpare("web", agent.Spare{Release: digest.Sum{good}})
	y.Recycle("web", digest.Sum{previous}, digest.Sum{next})
	done := false
	y.Prepare("web", digest.Sum{next}, func(error) { done = true })
	y.Await(func() bool { return done })
}

func (y *yard) settle(previous, good byte) {
	y.KeepSpare("web", agent.Spare{Release: digest.Sum{good}, AtRest: true})
	y.Retain([]digest.Sum{{previous}, {good}})
}

func installedYard(t *testing.T, dir string) *yard {
	y := newYard(t, dir)
	y.layOut(0, 0, 1)
	y.settle(0, 1)
	y.expect(1, "lay out 1 from 0", "fill 1")
	return y
}

func TestEachReleaseIsLaidOutFromASpareOfTheGoodOne(t *testing.T) {
	y := installedYard(t, t.TempDir())
	y.layOut(0, 1, 2)
	y.expect(0, "lay out 2 from 1")
	y.settle(1, 2)
	y.expect(1, "fill 2")
	y.layOut(1, 2, 3)
	if !exists(y.ReleaseFor("web", digest.Sum{1})) {
		t.Error("the release before the good one has lost its files")
	}
	y.settle(2, 3)
	y.expect(1, "lay out 3 from 2", "prune 1 to 3", "fill 3")
	y.layOut(2, 3, 4)
	y.settle(2, 3) // it has failed
	y.expect(1, "lay out 4 from 3", "prune 4 to 3", "fill 3")
	y.settle(3, 2) // a rollback
	y.expect(1, "prune 3 to 2", "fill 2")
	y.KeepSpare("web", agent.Spare{}) // a removal
	y.Retain(nil)
	y.expect(0)
}

func TestADeployWaitsForNoSpare(t *testing.T) {
	y := newYard(t, t.TempDir())
	y.busy.Store(true)
	y.layOut(0, 0, 1)
	y.settle(0, 1)
	y.expect(1, "lay out 1 from 0", "fill 1")
	y.layOut(0, 1, 2)
	y.settle(1, 2)
	y.expect(1, "lay out 2 from 1", "fill 2")
	y.layOut(1, 2, 3) // a whole tree of the release before is worth more
	y.settle(2, 3)
	y.expect(1, "lay out 3 from 1", "prune 2 to 3", "fill 3")
	y.KeepSpare("web", agent.Spare{})
	y.expect(0)
}

func TestASpareGivesWayAndIsNotMadeAgainBeforeTheNextRollout(t *testing.T) {
	for name, crowd := range map[string]func(*yard){
		"to an app's data": func(y *yard) { y.free.Store(plenty/freeShare - 1) },
		"to a deploy":      func(y *yard) { y.DropSpares() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			y := installedYard(t, t.TempDir())
			y.layOut(0, 1, 2)
			y.settle(1, 2)
			y.expect(1, "lay out 2 from 1", "fill 2")
			crowd(y)
			y.expect(0)
			y.free.Store(plenty)
			y.Retain([]digest.Sum{{2}})
			y.expect(0)
			y.free.Store(plenty/freeShare + plenty/10) // it would leave no more than the margin
			y.layOut(0, 2, 3)
			y.settle(2, 3)
			y.Await(func() bool { return y.spares.declined["web"] })
			y.expect(0, "lay out 3 from 0")
			y.free.Store(plenty)
			y.layOut(2, 3, 4)
			y.settle(3, 4)
			y.expect(1, "lay out 4 from 2", "fill 4")
		})
	}
}

func TestASpareOutlastsItsAgentIfTheNextWantsIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	installedYard(t, dir)
	y := newYard(t, dir)
	y.layOut(0, 1, 2)
	y.settle(1, 2)
	y.expect(1, "lay out 2 from 1", "fill 2")
	if _, err := Open(y.Loop.Loop, dir, "", nil); err != nil || exists(y.spares.byApp["web"].Dir) {
		t.Errorf("a program that keeps no spares has left one: %v", err)
	}
	dir = t.TempDir()
	installedYard(t, dir)
	newYard(t, dir).expect(0)
}

func TestNoSpareIsBegunThatWouldTakeTheLastInodes(t *testing.T) {
	y := newYard(t, t.TempDir())
	y.spares.room = func() room { return room{free: plenty, size: plenty, freeInodes: 1100, inodes: 3000} }
	y.layOut(0, 0, 1)
	y.settle(0, 1)
	y.Await(func() bool { return y.spares.declined["web"] || y.spares.isStocked("web") })
	if y.spares.isStocked("web") {
		t.Error("it was made")
	}
}
