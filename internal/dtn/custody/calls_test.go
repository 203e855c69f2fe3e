package custody

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
)

func TestASiteThatIsInstalledWithNoContactCallsTheRelaysAndTheGround(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, []window{{a: 1, b: 2, end: 100}, {a: 2, b: 10, start: 50, end: 100}})
	charter := net.installed[10]
	charter.Members, charter.Plan = slices.Clone(charter.Members), new(contact.Plan).Encode()
	for i := range charter.Members {
		charter.Members[i].Addresses = []string{"192.0.2.1:7400"}
	}
	net.installed[10] = charter
	net.wipe(10)
	net.runUntil(1)
	if called := net.radios[10].plan.Neighbours(10); !slices.Equal(called, []contact.Node{1, 2}) {
		t.Errorf("it calls %v", called)
	}
}
