package planner

import "testing"

// noting is a group that keeps the outcomes which it is told.
type noting struct {
	*rig
	outcomes []error
}

func (n *noting) NoteStored(err error) { n.outcomes = append(n.outcomes, err) }

func TestTheGroupIsToldHowEachBuildEnds(t *testing.T) {
	n := &noting{rig: newRig(t, nil)}
	n.planner.builds.Group, n.failOn = n, "a>b"
	n.ship(n.demand(10, "a", "b:routine"))
	if last := len(n.outcomes) - 1; last < 1 || n.outcomes[0] == nil || n.outcomes[last] != nil {
		t.Errorf("of builds that failed and then one that worked, it was told %v", n.outcomes)
	}
}
