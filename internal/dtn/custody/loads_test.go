package custody

import (
	"testing"

	"lodestar/internal/protocol/message"
)

func TestALoadLeavesARelayOnlyOnceItHasCome(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, start: 600, end: 620}, {a: 2, b: 10, start: 0, end: minutesADay}})
	net.ship(10, net.job("a", message.Routine, net.patch(5*mb)))
	net.runUntil(10)
	loads := net.nodes[ground].Loads()
	if len(loads) != 2 {
		t.Fatalf("the loads are %+v", loads)
	}
	second, first := loads[0], loads[1]
	if second.Leaves.Before(first.Contact.Start) || second.Left.Before(first.Left) || !second.Left.After(second.Leaves) || second.Left.After(first.Contact.End) {
		t.Errorf("the first hop is %+v, and the second %+v", first, second)
	}
}
