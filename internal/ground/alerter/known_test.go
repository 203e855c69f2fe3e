package alerter

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAnAlertThatWasRefusedForAWeekIsStillDelivered(t *testing.T) {
	taken, _ := deliver(t, "+a +b", func(number uint64, elapsed time.Duration) error {
		if number == 0 && elapsed < 7*24*time.Hour {
			return refusal{status: 500}
		}
		return nil
	})
	knownbug.ShowsIf(t, taken == "+b", "the first alert was dropped")
}
