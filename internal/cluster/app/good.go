package app

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// A scheduled job's generation runs as soon as a machine has its release. The job has
// shown nothing by then, so it opens no wave, and is no release to fall back to, until a run succeeds.

// mostServed bounds Record.Served.
const mostServed = 16

// HasServed reports whether a version has been the good one here before, as far as is remembered.
func (r *Record) HasServed(version *order.Version) bool {
	return order.SameButForFiles(version, r.Good) || order.SameButForFiles(version, r.Prior) || slices.Contains(r.Served, known.Lineage(version))
}

// Unproven reports whether the generation runs a scheduled job of which no run has succeeded.
func (r *Record) Unproven(last known.Worked, unseal Unseal) bool {
	return r.Phase == Running && !r.hasWorked(r.Version, r.Generation, last) && !r.onlyRescheduled(last, unseal)
}

// onlyRescheduled reports whether the job differs in nothing but its schedule from the
// one before, which has worked. A schedule that seldom comes is how a job is suspended.
func (r *Record) onlyRescheduled(last known.Worked, unseal Unseal) bool {
	if !Scheduled(r.Prior) || !r.hasWorked(r.Prior, r.PriorProven, last) {
		return false
	}
	before := *r.Version
	before.Spec.Schedule, before.Spec.Derived.BothDays = r.Prior.Spec.Schedule, r.Prior.Spec.Derived.BothDays
	if r.sameSecrets(r.Version, r.Prior, unseal) {
		before.Spec.Sealed = r.Prior.Spec.Sealed
	}
	return known.Lineage(&before) == known.Lineage(r.Prior)
}

// DroppedSchedule is that of a job which was replaced before any run had succeeded.
type DroppedSchedule struct {
	Schedule spec.Schedule `cbor:"1,keyasint,omitempty"`
	// Until is when it was, in Unix seconds.
	Until int64 `cbor:"2,keyasint,omitempty"`
}

// SettledSchedule is the one that came into force at Record.Scheduled. There must be a Good.
func (r *Record) SettledSchedule() spec.Schedule {
	if r.NeverGood != 0 && r.NeverGood == r.ScheduledBy {
		return r.Dropped.Schedule
	}
	return r.Good.Spec.Schedule
}

// hasWorked is for a version that a generation has left running.
func (r *Record) hasWorked(version *order.Version, since uint64, last known.Worked) bool {
	if !Scheduled(version) {
		return true
	}
	lineage := known.Lineage(version)
	// Release 2.0 did not note which version it was.
	unnamed := last.Lineage == 0 && last.Generation >= since
	return last.Lineage == lineage || unnamed || slices.Contains(r.Served, lineage)
}

// ReviewGood comes before a generation takes the place of one that is running. If that is
// Unproven, the good version before it is the last good one again. A rollback is exempt,
// since the version before it is the one that somebody rolled back from.
func (r *Record) ReviewGood(last known.Worked, unseal Unseal, now int64) {
	switch {
	case r.Phase != Running, r.OnProbation():
	case !r.Unproven(last, unseal):
		lineage := known.Lineage(r.Version)
		others := slices.DeleteFunc(slices.Clone(r.Served), func(other digest.Short) bool { return other == lineage })
		r.Served = append(others[max(0, len(others)+1-mostServed):], lineage)
	case !r.Rollback && r.Prior != nil && r.hasWorked(r.Prior, r.PriorProven, last):
		r.NeverGood, r.Dropped = r.Proven, DroppedSchedule{r.Version.Spec.Schedule, now}
		r.Good, r.Proven, r.Prior, r.PriorProven = r.Prior, r.PriorProven, nil, 0
	}
}
