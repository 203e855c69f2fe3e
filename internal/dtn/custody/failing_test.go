package custody

import (
	"testing"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// In each fleet the dead link is always on the soonest route, and the other route takes no spare copies.
func TestALinkThatIsDeadForGoodGivesWayToAMeteredOne(t *testing.T) {
	t.Parallel()
	w := func(a, b contact.Node, start float64) window {
		return window{a: a, b: b, start: start, end: start + 10}
	}
	metered := func(w window) window {
		w.metered = true
		return w
	}
	for name, c := range map[string]struct {
		from, to contact.Node
		windows  []window
	}{
		"a last hop":                     {2, 10, []window{w(1, 2, 1), metered(w(1, 3, 20)), w(2, 10, 40), metered(w(3, 10, 80))}},
		"a last hop, beside the ground":  {2, 10, []window{w(1, 2, 1), {a: 2, b: 10, start: 15, end: 100}, metered(w(1, 10, 20))}},
		"a last hop, beside a crosslink": {2, 10, []window{w(1, 2, 1), metered(w(2, 3, 20)), w(2, 10, 40), w(3, 10, 80)}},
		"a trunk":                        {1, 2, []window{metered(w(1, 3, 1)), w(1, 2, 20), w(2, 10, 40), w(3, 10, 80)}},
		"a trunk, beside a crosslink":    {1, 2, []window{metered(w(1, 3, 1)), w(1, 2, 1), w(3, 2, 20), w(2, 10, 40)}},
		"a crosslink":                    {2, 3, []window{w(1, 2, 1), metered(w(1, 4, 1)), w(2, 3, 20), w(3, 10, 40), w(4, 3, 60), w(4, 10, 80)}},
		"the ground's own last hop":      {1, 10, []window{metered(w(1, 2, 1)), w(1, 10, 20), w(2, 10, 40)}},
	} {
		for _, delay := range []time.Duration{0, mars} {
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				windows := repeated(120, 24, c.windows...)
				for k, w := range windows {
					if w.a == c.from && w.b == c.to {
						windows[k].delay = delay / 2
					}
				}
				net := newNetwork(t, ample, windows)
				net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from == c.from && to == c.to }
				first, second := net.patch(5*mb), net.patch(6*mb)
				net.ship(10, net.job("a", message.Routine, first))
				net.mustArrive(10, first, 6*120)

				// The next release does not try the dead link first.
				net.runUntil(12*120 - 5)
				net.ship(10, net.job("b", message.Routine, second))
				net.mustArrive(10, second, 13*120)
			})
		}
	}
}

// The cluster is never heard, and the other route opens only after its patches could be dormant.
func TestADeadLastHopGivesWayToARareOneWayRoute(t *testing.T) {
	t.Parallel()
	const day = 24 * 60
	net := newNetwork(t, ample, append(
		repeated(120, 12*8, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 40, end: 50}),
		repeated(3*day, 2, window{a: 1, b: 10, start: 3 * day, end: 3*day + 10, forwardOnly: true, metered: true})...))
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from+to == 12 }
	patch := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Routine, patch))
	net.mustArrive(10, patch, 3*day+10)
}

func TestAMeteredRouteIsLeftOnceTheOtherWorksAgain(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 24,
		window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 40, end: 50},
		window{a: 1, b: 3, start: 20, end: 30, metered: true}, window{a: 3, b: 10, start: 80, end: 90, metered: true}))
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool { return from+to == 12 && net.Now() < minutes(8*120) }
	first, second := net.patch(5*mb), net.patch(6*mb)
	net.ship(10, net.job("a", message.Routine, first))
	net.mustArrive(10, first, 6*120)
	net.runUntil(10*120 - 5)
	net.ship(10, net.job("b", message.Routine, second))
	net.mustArrive(10, second, 11*120)
	net.runUntil(14 * 120)
	if got := net.count(3, func(Arrived) bool { return true }); got != first.Size {
		t.Fatalf("the metered link carried %d bytes of pieces, and only %d needed it", got, first.Size)
	}
}
