package custody

import (
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func TestAPatchIsReplaceableOnlyWhileItWaitsForACrowdedWindow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size    int64
		minute  float64
		metered bool
		want    bool
	}{
		"crowded":                    {size: 40 * mb, minute: 20, want: true},
		"the window has room":        {size: 10 * mb, minute: 20},
		"the trunk is metered":       {size: 40 * mb, minute: 20, metered: true},
		"no trunk contact before it": {size: 40 * mb, minute: 50},
		"it may have been delivered": {size: 40 * mb, minute: 140},
	} {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, ample, repeated(120, 4,
				window{a: 1, b: 2, start: 1, end: 11, metered: c.metered}, window{a: 1, b: 2, start: 30, end: 40}, window{a: 2, b: 10, start: 60, end: 70}))
			net.drop = func(from, _ contact.Node, _ bundle.Bundle) bool { return from == 10 }
			patch := net.patch(c.size)
			net.ship(10, net.job("a", message.Routine, patch))
			net.runUntil(c.minute)
			want := Progress{Lacking: c.size}
			if c.want {
				want.Replaceable = c.size
			}
			if got := net.nodes[ground].Progress(10, patch); got != want {
				t.Fatalf("got %+v, want %+v", got, want)
			}
		})
	}
}
