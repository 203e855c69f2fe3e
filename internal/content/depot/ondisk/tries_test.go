package ondisk

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk/files/filestest"
)

func TestWorkIsGivenUpOnceItHasEndedItsProcess(t *testing.T) {
	for name, c := range map[string]struct {
		heavy, powerCut bool
		tries           int
	}{"for memory": {true, false, 2}, "by kills": {false, false, 6}, "by power cuts": {true, true, 10}} {
		synctest.Test(t, func(t *testing.T) {
			dir, tried := t.TempDir(), 0
			for ; tried < 10; tried++ {
				process := openTries(dir)
				process.heavy = func() bool { return c.heavy }
				if c.powerCut {
					process.boot += "0"
				}
				end, err := process.begin(digest.Sum{1})
				if errors.Is(err, errLethal) {
					break
				}
				time.Sleep(time.Second)
				crashed := filestest.Crash(t, dir)
				end()
				if left, _ := os.ReadDir(dir); len(left) > 0 {
					t.Errorf("%s: work that ended is still blamed", name)
				}
				dir = crashed
			}
			if tried != c.tries {
				t.Errorf("%s: it was tried %d times", name, tried)
			}
		})
	}
}

func condemn(t *testing.T, d *Depot, work digest.Sum) {
	t.Helper()
	ok(t, os.WriteFile(filepath.Join(d.tries.dir, work.String()), fmt.Appendln(nil, d.tries.boot, mostBlame), 0o600))
}

func TestWholeChunksReplaceAPatchThatEndsAProcess(t *testing.T) {
	ground, controller, s := newSite(t, 0)[0], newSite(t, 1)[0], newSample(t, bytes.Repeat(noise(1, 1000), 400))
	ground.upload(t, s)
	difference := ground.build(t, depot.Order{Target: s.ID(), Effort: depot.Rough})
	first, _ := ground.ground.Piece(difference.ID, 0)
	condemn(t, controller.Depot, digest.Of(first.Data[:min(len(first.Data), 4096)]))
	if err := controller.apply(difference, ground); !errors.Is(err, depot.ErrBadPatch) || !errors.Is(err, errLethal) {
		t.Errorf("applying gave %v", err)
	}
	condemn(t, ground.Depot, recipe{Target: s.ID()}.work())
	chunks := ground.build(t, depot.Order{Target: s.ID(), Effort: depot.Rough})
	if first, _ := ground.ground.Piece(chunks.ID, 0); first.Data[0] != formatChunks {
		t.Errorf("the replica made a patch of format %d", first.Data[0])
	}
	ok(t, controller.apply(chunks, ground))
}
