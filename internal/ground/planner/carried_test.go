package planner

import (
	"slices"
	"testing"
	"time"
)

func TestAFirstInstallDrawsOnNothingThatIsCarried(t *testing.T) {
	for _, carried := range []bool{false, true} {
		r := newRig(t, nil)
		other := r.demand(10, "m", "")
		other.App, other.Carried, other.CarriedUntil = "maps", other.Held, epoch.Unix()
		if carried {
			other.CarriedUntil = epoch.Add(72 * time.Hour).Unix()
		}
		r.planner.Set(other)
		r.planner.Set(r.demand(10, "", "a:routine"))
		c := r.planner.clusters[10]
		w := r.planner.begin(c, c.pairs["app"])
		if w.findBases(); slices.Contains(w.others(), r.release("m")) == carried {
			t.Errorf("with the media under way %v, it draws on %v", carried, w.others())
		}
	}
}
