package node

import (
	"context"
	"sync"
	"time"

	"lodestar/internal/platform/wait"
)

// freezeCounter notices when the process was stopped, or its machine suspended, for
// long enough that its peers may have given it up.
type freezeCounter struct {
	mu    sync.Mutex
	seen  time.Time
	count int
}

const (
	freezeTick = 2 * time.Second
	freezeGap  = 3500 * time.Millisecond
)

// countFreezes returns a function that says how many there have been.
func countFreezes(ctx context.Context) func() int {
	f := &freezeCounter{seen: time.Now()}
	go func() {
		for wait.For(ctx, freezeTick) {
			f.look()
		}
	}()
	return f.look
}

func (f *freezeCounter) look() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	// The monotonic clock stands still during a suspend, and the wall clock does not.
	now := time.Now()
	if max(now.Sub(f.seen), now.Round(0).Sub(f.seen.Round(0))) > freezeGap {
		f.count++
	}
	f.seen = now
	return f.count
}
