package place

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Tally counts the instances in reach.
type Tally struct {
	// Version is the one that status names, or nil if nothing should run.
	Version *order.Version
	// Replicas is how many it should have, and Healthy how many it has. Old counts the healthy ones of other versions.
	Replicas, Healthy, Old int
	// Flapping is set if any slot of Version is.
	Flapping bool
}

// Tally counts the app's instances.
func (v *View) Tally() Tally { return v.tally(v.Present()) }

func (v *View) tally(slots []*Slot) Tally {
	t := Tally{Version: v.Shown()}
	switch {
	case t.Version == nil:
		return t
	case !t.Version.Spec.IsService():
	case t.Version.Spec.Replicas == spec.All:
		for machine := range v.Machines {
			t.Replicas += oneIf(v.Eligible(t.Version, machine))
		}
	default:
		t.Replicas = int(t.Version.Spec.Replicas)
	}
	for _, s := range slots {
		// One that has yet to be restarted, or given new files, differs in nothing else.
		same := s.Version == t.Version.ID || !v.Record.Phase.InProgress() && v.Known.Alike(s.Detail, t.Version)
		t.Healthy += oneIf(s.Phase >= order.Healthy && same)
		t.Flapping = t.Flapping || s.Flapping && same
		t.Old += oneIf(s.serving() && (!s.healthy() || !same))
	}
	return t
}

// Shown is the version that status names. A held failure moves to none, so it is the one
// with the most healthy instances.
func (v *View) Shown() *order.Version {
	r := v.Record
	if r.Phase != app.Held {
		return r.Target()
	}
	slots, healthy := v.Present(), map[digest.Short]int{}
	for _, s := range slots {
		healthy[s.Version] += oneIf(s.Phase >= order.Healthy)
	}
	most := cmp.Or(r.Good, r.Version)
	if healthy[r.Version.ID] > healthy[most.ID] {
		most = r.Version
	}
	for _, s := range slots {
		if s.Detail != nil && healthy[s.Version] > healthy[most.ID] && slices.Contains(r.Left, known.Lineage(s.Detail)) {
			most = s.Detail
		}
	}
	return most
}
