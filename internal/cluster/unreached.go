package cluster

import (
	"fmt"

	"lodestar/internal/cluster/app"
)

// unreached lists the machines out of reach that the generation has yet to take effect on.
func (c *Controller) unreached(a *tracked) (machines []int) {
	r := a.Record
	for index, m := range c.machines {
		s := a.Slots[index]
		behind := s != nil && (s.Version != 0 && s.Version != app.IDOf(r.Version) || s.Version == 0 && s.Busy || s.DataSince != 0 && s.DataSince < r.Purged)
		// What was set going in Kubernetes is within any machine's reach.
		if !m.Present && !c.controls.retired(index) && (s == nil || !s.Watched) && (behind || !m.Heard && r.MayHaveMissed(index)) {
			machines = append(machines, index)
		}
	}
	return machines
}

// unheard names those machines, for the status of a generation that has settled.
func (c *Controller) unheard(a *tracked) string {
	machines := c.unreached(a)
	if len(machines) == 0 {
		return ""
	}
	left := "an earlier generation's instance"
	if a.Record.Purged == a.Record.Generation {
		left = "the app's data, or an instance"
	}
	return truncate(fmt.Sprintf("machines %v are out of reach, and may still have %s", machines, left), app.LongestNote)
}
