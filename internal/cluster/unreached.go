package cluster

import (
	"fmt"
	"slices"
)

// unreached has the machines that a generation had not taken effect on when it settled.
type unreached struct {
	Generation uint64 `cbor:"1,keyasint"`
	Machines   []int  `cbor:"2,keyasint,omitempty"`
}

// mayHaveMissed reports whether a machine of which nothing else is known may have missed
// the generation. Any may have, if the list was lost with the log.
func (r *record) mayHaveMissed(machine int) bool {
	if r.Phase == removed {
		return true
	}
	return r.Generation > 1 && (r.Unreached.Generation != r.Generation || slices.Contains(r.Unreached.Machines, machine))
}

// unreached lists the machines out of reach that the generation has yet to take effect on.
func (c *Controller) unreached(a *app) (machines []int) {
	r := a.record
	for index, m := range c.machines {
		s := a.slots[index]
		behind := s != nil && (s.Version != 0 && s.Version != idOf(r.Version) || s.Version == 0 && s.Busy || s.DataSince != 0 && s.DataSince < r.Purged)
		// What was set going in Kubernetes is within any machine's reach.
		if !m.present && !c.controls.retired(index) && (s == nil || !s.watched) && (behind || !m.heard && r.mayHaveMissed(index)) {
			machines = append(machines, index)
		}
	}
	return machines
}

// unheard names those machines, for the status of a generation that has settled.
func (c *Controller) unheard(a *app) string {
	machines := c.unreached(a)
	if len(machines) == 0 {
		return ""
	}
	left := "an earlier generation's instance"
	if a.record.Purged == a.record.Generation {
		left = "the app's data, or an instance"
	}
	return truncate(fmt.Sprintf("machines %v are out of reach, and may still have %s", machines, left), longestNote)
}
