package planner

import (
	"slices"
	"testing"
)

func TestAFirstInstallDrawsOnNothingThatIsCarried(t *testing.T) {
	for _, carried := range []bool{false, true} {
		r := newRig(t, nil)
		other := r.demand(10, "m", "")
		if other.App = "maps"; carried {
			other.Carried = other.Held
		}
		r.planner.Set(other)
		r.planner.Set(r.demand(10, "", "a:routine"))
		c := r.planner.clusters[10]
		w := r.planner.begin(c, c.pairs["app"])
		if w.findBases(); slices.Contains(w.others(), r.release("m")) == carried {
			t.Errorf("with carried %v, it draws on %v", carried, w.others())
		}
	}
}
