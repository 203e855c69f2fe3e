package custody

import (
	"fmt"
	"testing"

	"lodestar/internal/protocol/message"
)

// The trunk opens five minutes before cluster 10's window closes. By rank, the
// smaller patches for cluster 11 would take those minutes, though they have hours.
func TestAJobThatCanJustMakeItsWindowGoesBeforeThoseWithTimeToSpare(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(240, 3, window{a: 1, b: 2, start: 10, end: 40}, window{a: 2, b: 10, start: 1, end: 15}, window{a: 2, b: 11, start: 100, end: 130}))
	var others []message.Job
	for k := range int64(4) {
		others = append(others, net.job(fmt.Sprint(k), message.Urgent, net.patch(8*mb+k)))
	}
	tight := net.patch(20 * mb)
	net.ship(11, others...)
	net.ship(10, net.job("a", message.Routine, tight))
	net.mustArrive(10, tight, 15.1)
	for _, j := range others {
		net.mustArrive(11, j.Patches[0], 107)
	}
}

func TestNoNumberOfOtherIntentsCostsAnUrgentJobItsWindow(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, repeated(120, 4, window{a: 1, b: 2, start: 1, end: 40}, window{a: 2, b: 10, start: 60, end: 70}))
	urgent, popular := net.patch(45*mb), net.job("b", message.Routine, net.patch(30*mb))
	popular.Waiting = 1000
	net.ship(10, net.job("a", message.Urgent, urgent), popular)
	net.mustArrive(10, urgent, 70.1)
}

// Relay 2 had the patch, for cluster 11, during its last contact with cluster 10.
// Nobody had asked for it there yet.
func TestAContactBeforeAPatchWasWantedIsNotTakenToHaveCarriedIt(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{
		{a: 1, b: 2, start: 1, end: 11}, {a: 2, b: 10, start: 20, end: 30}, {a: 2, b: 11, start: 20, end: 30},
		{a: 1, b: 3, start: 50, end: 52}, {a: 3, b: 10, start: 60, end: 70},
	})
	shared := net.patch(5 * mb)
	net.ship(10, net.job("first", message.Routine, net.patch(mb)))
	net.ship(11, net.job("a", message.Routine, shared))
	net.runUntil(40)
	net.ship(10, net.job("a", message.Routine, shared), net.job("filler", message.Bulk, net.patch(40*mb)))
	net.mustArrive(10, shared, 65)
}
