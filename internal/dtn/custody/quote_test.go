package custody

import (
	"testing"
	"time"

	"lodestar/internal/message"
)

func TestADeploysClustersShareTheTrunkInAQuote(t *testing.T) {
	net := newNetwork(t, ample, append(chain(), repeated(120, 12, window{a: 2, b: 11, start: 60, end: 70})...))
	late := func(second int64) (count int) {
		node := net.nodes[ground]
		for _, outlook := range node.Quote("a", []Guess{{10, message.Routine, 40 * mb}, {11, message.Routine, second}}) {
			if outlook.Arrives.Sub(node.Now()) > 2*time.Hour {
				count++
			}
		}
		return count
	}
	if one, two := late(40*mb), late(41*mb); one != 0 || two != 1 {
		t.Errorf("the first window is missed by %d clusters with one patch, and by %d with two that do not both fit", one, two)
	}
}

func TestEachClusterThatSharesAHopHasItInItsRoute(t *testing.T) {
	net := newNetwork(t, ample, append(chain(), repeated(120, 12, window{a: 2, b: 11, start: 60, end: 70})...))
	guesses := []Guess{{10, message.Routine, mb}, {11, message.Routine, mb}, {2, message.Bulk, mb}}
	for i, outlook := range net.nodes[ground].Quote("a", guesses) {
		if route := outlook.Route; len(route) == 0 || route[0].From != ground || route[len(route)-1].To != guesses[i].Cluster {
			t.Errorf("the route to %d is %+v", guesses[i].Cluster, route)
		}
	}
}
