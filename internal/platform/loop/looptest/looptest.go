// Package looptest lets a test's goroutine drive a real loop.
package looptest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"lodestar/internal/platform/loop/realloop"
)

// Loop is a real loop that runs only inside Await and Idle.
type Loop struct {
	*realloop.Loop
	t testing.TB
}

// New returns a silent loop at a speed.
func New(t testing.TB, speed float64) Loop {
	return Loop{realloop.New(realloop.Config{Speed: speed, Log: slog.New(slog.DiscardHandler)}), t}
}

// Idle runs the loop for a wall time.
func (l Loop) Idle(d time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	l.Run(ctx)
}

// patience bounds every wait. Only a failure, or a very busy machine, nears it.
const patience = 3 * time.Minute

// Await runs the loop until done holds.
func (l Loop) Await(done func() bool) {
	l.t.Helper()
	for began := time.Now(); !done(); l.Idle(time.Millisecond) {
		if time.Since(began) > patience {
			l.t.Fatal("still waiting after", patience)
		}
	}
}
