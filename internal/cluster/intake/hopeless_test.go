package intake

import (
	"fmt"
	"syscall"
	"testing"

	"lodestar/internal/content/depot"
)

func TestAPatchThatKeepsOutgrowingTheDiskIsGivenUp(t *testing.T) {
	noScratch := fmt.Errorf("%w: %w", depot.ErrNoScratch, syscall.ENOSPC)
	for _, c := range []struct {
		err      error
		failures int
		want     bool
	}{
		{depot.ErrBadPatch, 1, true},
		{noScratch, 2, false},
		{noScratch, 3, true},
		{syscall.ENOSPC, 100, false},
	} {
		if got := (rest{failures: c.failures}).hopeless(c.err); got != c.want {
			t.Errorf("after %d times %q, it is given up: %v", c.failures, c.err, got)
		}
	}
}
