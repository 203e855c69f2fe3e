package custody

import (
	"testing"
	"time"

	"lodestar/internal/dtn/schedule"
	"lodestar/internal/protocol/message"
)

func TestADeploysClustersShareTheTrunkInAQuote(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, append(chain(), repeated(120, 12, window{a: 2, b: 11, start: 60, end: 70})...))
	late := func(second int64) (count int) {
		node := net.nodes[ground]
		for _, outlook := range node.Quote([]Guess{{Cluster: 10, Priority: message.Routine, Bytes: 40 * mb, App: "a"}, {Cluster: 11, Priority: message.Routine, Bytes: second, App: "a"}}) {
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
	t.Parallel()
	net := newNetwork(t, ample, append(chain(), repeated(120, 12, window{a: 2, b: 11, start: 60, end: 70})...))
	guesses := []Guess{{Cluster: 10, Priority: message.Routine, Bytes: mb, App: "a"}, {Cluster: 11, Priority: message.Routine, Bytes: mb, App: "a"}, {Cluster: 2, Priority: message.Bulk, Bytes: mb, App: "a"}}
	for i, outlook := range net.nodes[ground].Quote(guesses) {
		if route := outlook.Route; len(route) == 0 || route[0].From != ground || route[len(route)-1].To != guesses[i].Cluster {
			t.Errorf("the route to %d is %+v", guesses[i].Cluster, route)
		}
	}
}

func TestAQuoteKnowsItsRiskAndWhatItWaitsBehind(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	node := net.nodes[ground]
	net.ship(10, net.job("a", message.Bulk, net.patch(20*mb)))
	quote := node.Quote([]Guess{{Cluster: 10, Priority: message.Urgent, Bytes: mb, App: "a"}})[0]
	if quote.Earlier != 20*mb || quote.Bytes != 21*mb {
		t.Errorf("%d of %d bytes are said to be of earlier versions", quote.Earlier, quote.Bytes)
	}
	for _, route := range [][]schedule.Hop{quote.Route, nil} {
		if setback, ok := node.Setback(10, route); !ok || setback != 2*time.Hour {
			t.Errorf("a failed window is said to cost %v (%v)", setback, ok)
		}
	}
}

func TestSeveralAppsOfOneClusterAreQuotedTogether(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	outlooks := net.nodes[ground].Quote([]Guess{{Cluster: 10, Priority: message.Routine, Bytes: 2 * mb, App: "a"}, {Cluster: 10, Priority: message.Urgent, Bytes: 2 * mb, App: "b"}})
	if !outlooks[1].Arrives.Before(outlooks[0].Arrives) || outlooks[1].Arrives.IsZero() {
		t.Errorf("the routine one arrives at %v, and the urgent one at %v", outlooks[0].Arrives, outlooks[1].Arrives)
	}
}

func TestAPatchsOwnPartsAreNoEarlierVersions(t *testing.T) {
	t.Parallel()
	net := newNetwork(t, ample, chain())
	job := net.job("a", message.Routine, net.patch(1*mb))
	job.Patches = append(job.Patches, net.patch(2*mb), net.patch(4*mb), net.patch(8*mb), net.patch(16*mb))
	job.Patches[0].More, job.Patches[2].More, job.Patches[3].More = true, true, true
	net.ship(10, job)
	if outlook, _ := net.nodes[ground].Outlook(10, "a"); outlook.Earlier != 3*mb || outlook.Bytes != 31*mb {
		t.Errorf("%d of %d bytes are said to be of earlier versions", outlook.Earlier, outlook.Bytes)
	}
}
