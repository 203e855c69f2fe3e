package custody

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func (net *network) shipAhead(patch message.Patch, stopped bool, jobs ...message.Job) {
	ahead := net.job("", message.Bulk, message.Patch{ID: patch.ID, Size: patch.Size})
	ahead.Goal = !stopped
	net.nodes[ground].Ship(10, message.Shipment{Jobs: jobs, Ahead: []message.Job{ahead}})
}

// Each window carries 60 MB.
func TestWhatIsSentAheadTakesOnlyIdleTime(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 3, window{a: 1, b: 2, start: 1, end: 11}, window{a: 2, b: 10, start: 60, end: 70}))
	asked, ahead := net.patch(55*mb), net.patch(20*mb)
	net.shipAhead(ahead, false, net.job("a", message.Bulk, asked))
	net.mustArrive(10, asked, 70)
	net.mustArrive(10, ahead, 190)
	if booked := net.count(2, func(a Arrived) bool { return a.Patch == ahead.ID && !a.Spare }); booked > 0 {
		t.Errorf("%d bytes of it were booked", booked)
	}
	net.runUntil(200)
	net.ship(10, net.job("later", message.Routine, ahead))
	if net.runUntil(360); !net.has(10, ahead) || net.count(10, sentAgain) > 0 {
		t.Errorf("once it was asked for, %d bytes were sent again", net.count(10, sentAgain))
	}
}

func TestWhatWasSentAheadNeitherMovesNorGoesOnceStopped(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 3, window{a: 1, b: 10, start: 1, end: 11}))
	ahead := net.patch(100 * mb)
	net.shipAhead(ahead, false)
	net.runUntil(100)
	before, _ := net.nodes[10].Received(ahead.ID)
	net.shipAhead(ahead, true)
	net.runUntil(200)
	if after, _ := net.nodes[10].Received(ahead.ID); after != before || before == 0 {
		t.Errorf("it had %d bytes, and has %d", before, after)
	}
	net.ship(10)
	net.runUntil(300)
	if left, _ := net.nodes[10].Received(ahead.ID); left > 0 {
		t.Errorf("after the recall it has %d bytes", left)
	}
}

func TestNothingIsSentAheadOverAPaidLink(t *testing.T) {
	t.Parallel()
	for paid := range 3 {
		net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 1, end: 100, metered: paid == 1}, {a: 2, b: 10, start: 1, end: 100, metered: paid == 2}})
		ahead := net.patch(mb)
		net.shipAhead(ahead, false)
		if net.runUntil(50); net.has(10, ahead) != (paid == 0) || net.nodes[ground].CanSendAhead(10) != (paid == 0) {
			t.Errorf("with link %d paid for, arrived is %v", paid, net.has(10, ahead))
		}
	}
}

func TestWhatWasSentAheadGivesUpARelaysCacheToAHedge(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, 50*mb, []window{
		{a: 1, b: 2, start: 1, end: 100}, {a: 1, b: 3, start: 1, end: 100}, {a: 2, b: 10, start: 200, end: 230}, {a: 3, b: 10, start: 300, end: 330},
	})
	asked, ahead := net.patch(30*mb), net.patch(36*mb)
	net.shipAhead(ahead, false)
	net.mustArrive(3, ahead, 20)
	net.shipAhead(ahead, false, net.job("a", message.Routine, asked))
	net.mustArrive(3, asked, 50)
}
