package custody

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// farTrunk has a window of 60 MB every two hours, which closes before any answer could come. It loses
// what the ground sends in some of them, and what the relay sends in others. They are numbered from 0.
func farTrunk(t *testing.T, metered bool, deaf, mute []int) *network {
	net := newNetwork(t, ample, repeated(120, 12, window{a: 1, b: 2, start: 1, end: 11, delay: mars, metered: metered}, window{a: 2, b: 10, start: 60, end: 90}))
	net.listening = true
	net.drop = func(from, to contact.Node, _ bundle.Bundle) bool {
		k := int(net.Now() / minutes(120))
		return from == ground && slices.Contains(deaf, k) || to == ground && slices.Contains(mute, k)
	}
	net.runUntil(100)
	return net
}

// shipBacklog gives the trunk enough to fill every window, and returns what should go first.
func (net *network) shipBacklog(size int64) message.Patch {
	first := net.patch(size)
	net.ship(10, net.job("a", message.Urgent, first), net.job("b", message.Routine, net.patch(600*mb)))
	return first
}

func TestWhatASilentFarWindowLostGoesFirstInTheNext(t *testing.T) {
	t.Parallel()
	net := farTrunk(t, false, []int{1}, []int{1})
	first := net.shipBacklog(40 * mb)
	net.runUntil(200)
	if got := net.nodes[ground].Progress(10, first); got.Unsent != first.Size || got.Doubted != first.Size {
		t.Errorf("after the silent window, the planner is told %+v", got)
	}
	net.mustArrive(10, first, 330)
}

func TestSilenceAloneCostsAtMostOneWindow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		metered, restart bool
		mute             []int
		most             int64
	}{
		"a relay that is long unheard":   {mute: []int{1, 2, 3, 4, 5, 6, 7}, most: 60 * mb},
		"a way back that often fails":    {mute: []int{1, 3, 5, 7}, most: 60 * mb},
		"a metered link":                 {mute: []int{1}, metered: true},
		"a ground that has heard nobody": {mute: []int{1}, restart: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			net := farTrunk(t, c.metered, nil, c.mute)
			if c.restart {
				net.hosts[ground].PowerOff()
				net.hosts[ground].Start()
				net.runUntil(105)
			}
			net.shipBacklog(40 * mb)
			net.runUntil(9 * 120)
			if again := net.count(2, sentAgain); again > c.most {
				t.Errorf("%d MB were booked twice", again/mb)
			}
		})
	}
}

func TestSilenceCountsAgainOnceAWindowWasReallyLost(t *testing.T) {
	t.Parallel()
	net := farTrunk(t, false, []int{3, 6}, []int{1, 3, 6})
	net.shipBacklog(40 * mb)
	net.runUntil(6*120 - 10)
	net.mustArrive(10, net.shipBacklog(41*mb), 7*120+90)
}

func TestSilenceIsNotDoubtedIfWordCanComeWithinTheNextWindow(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 12, window{a: 1, b: 2, start: 1, end: 41, delay: mars}, window{a: 2, b: 10, start: 100, end: 115}))
	net.listening = true
	net.drop = func(_, to contact.Node, _ bundle.Bundle) bool { return to == ground && net.Now() > minutes(120) }
	net.runUntil(100)
	urgent, routine := net.patch(4*mb), net.patch(5*mb)
	net.ship(10, net.job("a", message.Urgent, urgent), net.job("b", message.Routine, routine))
	net.runUntil(200)
	for _, patch := range []message.Patch{urgent, routine} {
		if got := net.nodes[ground].Progress(10, patch); got.Lacking != patch.Size || got.Unsent != 0 {
			t.Errorf("after the silent window, the planner is told %+v", got)
		}
	}
}
