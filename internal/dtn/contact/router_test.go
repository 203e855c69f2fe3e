package contact

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestARouterAgreesWithTheWholeSearch(t *testing.T) {
	const nodes = 12
	began, routed := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		minutes := func(most int) time.Duration { return time.Duration(1+random.IntN(most)) * time.Minute }
		schedule := Schedule{Period: time.Duration(seed%2) * 24 * time.Hour}
		var forwarders []Node
		for from := Node(1); from <= nodes; from++ {
			if random.IntN(2) == 0 {
				forwarders = append(forwarders, from)
			}
			for to := Node(1); to <= nodes; to++ {
				for start := began; from != to && random.IntN(4) == 0 && start.Sub(began) < 12*time.Hour; {
					start = start.Add(minutes(300))
					window := Contact{From: from, To: to, Start: start, End: start.Add(minutes(60)), Rate: 1, Delay: minutes(20)}
					schedule.Contacts, start = append(schedule.Contacts, window), window.End
				}
			}
		}
		plan, err := NewPlan(schedule)
		if err != nil {
			t.Fatal(err)
		}
		router := plan.Router(forwarders)
		for from := Node(1); from <= nodes; from++ {
			at := began.Add(minutes(200))
			whole := plan.Earliest(Query{From: from, At: at, Forwards: func(node Node) bool { return slices.Contains(forwarders, node) }})
			for to := Node(1); to <= nodes; to++ {
				want, reachable := whole.Arrival(to)
				if got, ok := router.Arrival(from, to, at); ok != reachable || !got.Equal(want) || !slices.Equal(router.Routes(from, to, at).Path(to), whole.Path(to)) {
					t.Fatalf("seed %d, from %d to %d: %v, and not %v", seed, from, to, got, want)
				}
				if len(whole.Path(to)) > 1 {
					routed++
				}
			}
		}
	}
	if routed < 1000 {
		t.Errorf("only %d routes had several hops", routed)
	}
}
