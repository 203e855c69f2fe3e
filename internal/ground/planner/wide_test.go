package planner

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

func TestAPatchFromOneClustersReleaseHasNoOtherPlannedAgain(t *testing.T) {
	const clusters, strays = 2 * pairsASlice, 10
	r := newRig(t, nil)
	looks := map[contact.Node]int{}
	r.planner.lookUp = func(node contact.Node, patch message.Patch) custody.Progress {
		looks[node]++
		return allSent(node, patch)
	}
	for i := range contact.Node(clusters) {
		r.planner.Set(r.demand(100+i, "a", "b:routine"))
	}
	r.Run(time.Hour)
	clear(looks)
	for i := range contact.Node(strays) {
		held := fmt.Sprint("0", i)
		r.planner.Set(r.demand(1000+i, held, "b:routine"))
		if r.Run(time.Hour); r.shipped(1000+i) != "routine ["+held+">b]" {
			t.Fatalf("the cluster with %s is shipped %s", held, r.shipped(1000+i))
		}
	}
	if looks[100] > 2 || r.shipped(100) != "routine [a>b]" {
		t.Errorf("another cluster's patch was weighed %d times, and it is shipped %s", looks[100], r.shipped(100))
	}
}
