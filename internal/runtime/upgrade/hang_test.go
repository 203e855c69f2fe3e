package upgrade

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAProgramThatHangsAfterItsTrialIsKept(t *testing.T) {
	t.Setenv(installedEnv, "installed")
	t.Setenv(programEnv, upgraded.name())
	t.Setenv(countedEnv, "1")
	dir := stored(t, state{Current: upgraded, Starts: 1})
	synctest.Test(t, func(t *testing.T) {
		u, err := Boot(t.Context(), dir, slog.New(slog.DiscardHandler), io.Discard, false)
		if err != nil {
			t.Fatal(err)
		}
		running, stop := context.WithCancelCause(t.Context())
		defer stop(nil)
		u.Stop = stop
		knownbug.Shows(t, func() error {
			select { // its node never says that it has started
			case <-running.Done():
				return nil
			case <-time.After(24 * time.Hour):
			}
			if reopen(t, dir).Running().Release != upgraded.Release {
				return nil
			}
			return errors.New("after a day, the program is neither stopped nor given up")
		})
	})
}
