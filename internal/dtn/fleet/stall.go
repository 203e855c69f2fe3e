package fleet

import "time"

// A route can fail in ways that no booking sees: a relay answers but stores nothing, or
// keeps what it should pass on. Spare copies then find another way, but a metered link
// takes none. So when a cluster goes on speaking and gains no piece, the jobs that have
// waited all that time are stalled, and every link that leads there takes one copy of them.

// stalledAfter is how long, beyond the plan's journey, a cluster must have gained nothing.
const stalledAfter = 24 * time.Hour

type stall struct {
	// gained is when the first inventory was taken that showed its latest piece.
	gained time.Time
	// Jobs that have waited since stalledFrom are stalled, until they end.
	stalledFrom time.Time
	// judged is when the last inventory that was looked at was taken.
	judged time.Time
}

// Believe replaces what was known of a site with its new inventory.
func (s *Site) Believe(inventory *Inventory, now time.Time) {
	had, known := s.Has, !s.InventoryAt.IsZero()
	gained := !known || len(s.Landed) > 0
	s.believe(inventory, now)
	s.Unverified = false
	for short, has := range s.Has {
		gained = gained || has.Count() > had[short].Count()
	}
	if gained || s.InventoryAt.Before(s.gained) {
		s.gained = s.InventoryAt
	}
}

// ReviewStalled finds a cluster's stalled jobs, if it has spoken since the last time.
func (f *Fleet) ReviewStalled(cluster *Site) {
	heard := cluster.InventoryAt
	if heard.Equal(cluster.judged) || heard.Sub(cluster.gained) < stalledAfter {
		return
	}
	cluster.judged = heard
	for _, j := range cluster.Jobs {
		if j.Stalled() || heard.Sub(j.Since) < stalledAfter {
			continue
		}
		due, planned := f.Arrival(f.Ground.Node, cluster.Node, Later(j.Since, cluster.gained).Add(stalledAfter).Truncate(time.Hour))
		if planned && heard.Sub(due) > RefreshGap {
			cluster.stalledFrom = j.Since
		}
	}
}

// Stalled reports whether the booked routes have long brought the job's cluster nothing.
func (j *Job) Stalled() bool { return !j.Since.After(j.Cluster.stalledFrom) }
