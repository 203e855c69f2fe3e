package custody

import (
	"testing"

	"lodestar/internal/protocol/message"
)

// Each window of ten minutes carries 60 MB.
func TestAJobThatNeedsTwoWindowsLetsOthersUseTheFirst(t *testing.T) {
	t.Parallel()
	lastHop := window{a: 2, b: 10, start: 60, end: 70}
	longLastHop := window{a: 2, b: 10, start: 60, end: 90}
	for name, windows := range map[string][]window{
		"last hop": {{a: 1, b: 2, start: 1, end: 30}, lastHop},
		"trunk":    {{a: 1, b: 2, start: 1, end: 11, delay: mars}, longLastHop},
		"direct":   {{a: 1, b: 10, start: 60, end: 70}},
	} {
		t.Run(name, func(t *testing.T) {
			net := newNetwork(t, ample, repeated(120, 4, windows...))
			urgent, bulk := net.patch(80*mb), net.patch(20*mb)
			net.ship(10, net.job("a", message.Urgent, urgent), net.job("b", message.Bulk, bulk))
			net.mustArrive(10, bulk, 90)
			net.mustArrive(10, urgent, 190)
		})
	}
}

func TestAJobGivesUpNothingThatWouldCostItAWindow(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		size     int64
		byMinute float64
	}{{55 * mb, 70}, {112 * mb, 190}} {
		net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 40}, window{a: 2, b: 10, start: 60, end: 70}))
		urgent := net.patch(c.size)
		net.ship(10, net.job("a", message.Urgent, urgent), net.job("b", message.Routine, net.patch(30*mb)))
		net.mustArrive(10, urgent, c.byMinute)
	}
}

// The second job of app a is of no use without the first, which cannot end in this window.
func TestAJobThatBuildsOnOneThatYieldsYieldsToo(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 10, start: 1, end: 11}))
	other := net.patch(44 * mb)
	first, second := net.job("a", message.Urgent, net.patch(62*mb)), net.job("a", message.Urgent, net.patch(8*mb))
	net.ship(10, first, second, net.job("b", message.Routine, other))
	net.mustArrive(10, other, 12)
}

// Cluster 10 can wait for the trunk's second window, and cluster 11 cannot.
func TestASharedPatchDoesNotYieldForOneClusterIfAnotherNeedsItSooner(t *testing.T) {
	net := newNetwork(t, ample, repeated(600, 3,
		window{a: 1, b: 2, start: 1, end: 11, delay: mars}, window{a: 1, b: 2, start: 121, end: 151, delay: mars},
		window{a: 2, b: 10, start: 200, end: 230}, window{a: 2, b: 11, start: 60, end: 90}))
	shared := net.patch(5 * mb)
	net.ship(10, net.job("a", message.Urgent, shared))
	net.ship(11, net.job("a", message.Routine, shared), net.job("b", message.Routine, net.patch(56*mb)), net.job("c", message.Routine, net.patch(100*mb)))
	net.mustArrive(11, shared, 90)
	if net.mustArrive(10, shared, 230); net.count(2, sentAgain) > 0 {
		t.Errorf("%d bytes crossed the trunk twice", net.count(2, sentAgain))
	}
}
