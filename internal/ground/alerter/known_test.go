package alerter

import (
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAnyNumberOfRefusedAlertsIsKept(t *testing.T) {
	refused, _ := crowd(t, mostKept+1, 2*patience)
	knownbug.ShowsIf(t, refused == mostKept, "one was dropped")
}
