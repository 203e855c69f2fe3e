package realloop

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// SkewSignal makes a loop read its skew file again.
const SkewSignal = syscall.SIGUSR1

// WatchSkew sets the skew from a file that holds a duration, such as "-5m": now,
// and on each SkewSignal until ctx ends. No file means no skew. It lets a test
// give one process a wrong clock.
func (l *Loop) WatchSkew(ctx context.Context, path string) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, SkewSignal)
	l.readSkew(path)
	go func() {
		defer signal.Stop(signals)
		for {
			select {
			case <-ctx.Done():
				return
			case <-signals:
				l.readSkew(path)
			}
		}
	}()
}

func (l *Loop) readSkew(path string) {
	var by time.Duration
	text, err := os.ReadFile(path)
	if err == nil {
		by, err = time.ParseDuration(strings.TrimSpace(string(text)))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.Log().Error("cannot read the clock's skew", "file", path, "error", err)
		return
	}
	l.SetSkew(by)
}
