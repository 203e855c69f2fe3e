package cluster

import (
	"slices"

	"lodestar/internal/cluster/order"
)

// relearn restores what the machines remember and the log has lost: the newest
// settled generation, or at least a good version to turn back to. The machines'
// word counts only up to the ground's floor. It reports whether it committed.
func (c *Controller) relearn(a *app, slots []*slot) bool {
	r := a.record
	if r.Floor.Generation == 0 {
		return false
	}
	var witness *slot
	// A machine that missed what the ground saw settle remembers too old a version.
	newest := max(r.Settled+1, r.Floor.Settled) - 1
	for _, s := range slots {
		if s.Settled.Generation > newest && s.Settled.Generation <= r.Floor.Generation &&
			(s.Good != nil || s.Settled.Good == 0 && s.Settled.Generation != r.Generation) {
			witness, newest = s, s.Settled.Generation
		}
	}
	if witness != nil {
		c.change(a, func(r *record) { r.adopt(witness.Settled, witness.Good, c.now()) })
		return true
	}
	good := r.forgottenGood(slots)
	if good != nil {
		c.change(a, func(r *record) { r.Good = good })
	}
	return good != nil
}

// forgottenGood finds a better version to turn back to than the record's: one
// that machines have proven although it never settled, or else the ground's.
func (r *record) forgottenGood(slots []*slot) *order.Version {
	proven := slices.DeleteFunc(slices.Clone(slots), func(s *slot) bool { return s.Phase != order.Proven || s.Detail == nil })
	if r.Version == nil || r.Phase == held ||
		r.Good != nil && (!r.Phase.inProgress() || slices.ContainsFunc(proven, func(s *slot) bool { return s.Version == r.Good.ID })) {
		return nil
	}
	at := slices.IndexFunc(proven, func(s *slot) bool {
		own := s.VersionGeneration()
		return s.Version != r.Version.ID && own > r.Removed && own <= r.Floor.Generation && (r.Good == nil || own > r.Settled)
	})
	if at >= 0 {
		return proven[at].Detail
	}
	if told := r.Floor.Good; r.Good == nil && r.Phase == reverting && told != nil && told.Generation > r.Removed && told.Generation < r.Generation {
		return order.NewVersion(told.Release, told.Spec, r.Restart)
	}
	return nil
}
