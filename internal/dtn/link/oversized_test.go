package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

func TestAnOversizedBundleCostsOnlyItself(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(time.Hour, 1_000_000, near), emulator.Weather{})
	a, b := r.pair()
	a.send(relay, link.Control, 1, link.MaxBundle+1)
	a.send(relay, link.Control, 3, piece)
	r.Run(time.Hour)
	b.expect(3)
}
