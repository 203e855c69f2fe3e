package files

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/singleflight"

	"lodestar/internal/platform/wait"
)

// ErrHung is returned for work that was left behind on a disk that does not answer.
var ErrHung = errors.New("its disk takes no writes")

// Watchdog tells a disk that hangs from work that only takes long. No write to
// such a disk can be cancelled, so whoever waits for one must be let go without it.
type Watchdog struct {
	// Probe returns once the disk has answered, well or not, and is given Patience for that.
	Probe    func()
	Patience time.Duration

	probes singleflight.Group
}

// NewWatchdog watches the disk that holds a directory.
func NewWatchdog(dir string) *Watchdog {
	return &Watchdog{Patience: 8 * time.Second, Probe: func() {
		if file, err := os.CreateTemp(dir, draftPrefix); err == nil {
			_ = os.Remove(file.Name())
			_, _ = file.Write([]byte{0})
			_, _ = file.Sync(), file.Close()
		}
	}}
}

// Watch returns a context that also ends, with the cause ErrHung, if the disk hangs.
func (w *Watchdog) Watch(parent context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for wait.For(ctx, w.Patience/4) {
			select {
			case <-w.probes.DoChan("", func() (any, error) { w.Probe(); return nil, nil }):
			case <-time.After(w.Patience):
				cancel(ErrHung)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// Guard runs work, and leaves it behind if the disk hangs.
func Guard[T any](w *Watchdog, work func() (T, error)) (T, error) {
	ctx, stop := w.Watch(context.Background())
	defer stop()
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return *new(T), ErrHung
	}
}
