package delta

import (
	"testing"

	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/version"
)

func TestALargeUnitsLanesShareItsEdits(t *testing.T) {
	// All the edits lie in the last eighth.
	const edited, gap = widenFrom / 8, 64
	u := Unit{Version: version.Newest, Data: make([]byte, 2*widenFrom), Sources: []int{widenFrom}, Targets: []int{widenFrom}}
	for at := len(u.Data) - edited; at < len(u.Data); at += gap {
		u.Data[at] = 1
	}
	lanesFor := func(o Options) []match.Range {
		a := alignment{lanes: []match.Range{{Start: widenFrom, End: len(u.Data)}}, segments: []match.Segment{{At: widenFrom, Len: widenFrom}}}
		a.widen(u, u.Data, o)
		return a.lanes
	}
	lanes := lanesFor(Options{Modelled: Unlimited, Cores: 4})
	if len(lanes) != maxLanes {
		t.Fatalf("it has the lanes %v", lanes)
	}
	for _, lane := range lanes[1:] {
		if size := lane.End - lane.Start; size < edited/maxLanes*9/10 || size > edited/maxLanes*11/10 {
			t.Errorf("it has the lanes %v", lanes)
		}
	}
	if lanes := lanesFor(Options{Modelled: Unlimited}); len(lanes) != 1 {
		t.Errorf("a unit that shares the cores with many has the lanes %v", lanes)
	}
}
