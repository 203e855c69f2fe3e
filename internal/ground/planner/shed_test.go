package planner

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
)

// shelf is a rig's depot that knows which patches it keeps.
type shelf struct {
	*rig
	kept, forgotten []digest.Sum
}

func (s *shelf) RetainPatches(kept []digest.Sum) { s.kept = kept }
func (s *shelf) ForgetPatch(id digest.Sum)       { s.forgotten = append(s.forgotten, id) }

func TestPatchesThatHaveArrivedGiveWayAndThoseOnTheirWayStay(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": mb, "b>c": mb, "a>c": 5 * mb})
	s := &shelf{rig: r}
	r.planner.depot = s
	r.ship(r.demand(3, "a", "b:routine"))
	r.planner.Set(r.demand(3, "a b", "c:routine"))
	r.planner.Shed()
	if r.Run(time.Hour); len(s.forgotten) > 0 {
		t.Fatal("patches gave way before the planning was done")
	}
	r.planner.Shed()
	r.Run(time.Second)
	if !slices.Equal(s.kept, []digest.Sum{r.release("b>c")}) || !slices.Equal(s.forgotten, []digest.Sum{r.release("a>b")}) || r.shipped(3) != "routine [b>c]" {
		t.Errorf("it keeps %d patches, has forgotten %d, and ships %s", len(s.kept), len(s.forgotten), r.shipped(3))
	}
	if shipped := r.ship(r.demand(4, "a", "b:routine")); shipped != "routine [a>b]" {
		t.Errorf("a later cluster gets %s", shipped)
	}
}
