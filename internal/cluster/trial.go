package cluster

import (
	"fmt"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
)

// mostRelapses is how often a proven instance may exit during its rollout. No agent
// reports that as a failure, since each proof clears its record.
const mostRelapses = 3

// noteProof follows a slot's proofs. Only a machine's first is progress, or a version
// that proves itself over and over would never be seen to stall.
func (a *tracked) noteProof(s *place.Slot, status order.Slot, now time.Duration) {
	if !a.Record.Phase.InProgress() || status.Version != app.IDOf(a.Record.Target()) {
		return
	}
	relapses, before := a.relapses[s.Machine]
	switch {
	case status.Phase == order.Proven && !before:
		a.Progressed = now
	case status.Phase == order.Idle && s.Phase == order.Proven:
		relapses++
	default:
		return
	}
	if a.relapses == nil {
		a.relapses = map[int]int{}
	}
	a.relapses[s.Machine] = relapses
}

// judge fails an undecided generation that cannot work. It reports whether it committed.
func (c *Controller) judge(a *tracked, slots []*place.Slot) bool {
	// The crew's hold must not keep a broken instance in a good one's place.
	if s := a.displacedProof(slots); s != nil {
		c.change(a, func(r *app.Record) { r.Good, r.Proven = s.Detail, s.OrderedBy })
	} else if machine, failure := a.brokenInstance(slots); failure != nil && c.succeededBefore(a) {
		c.finish(a)
	} else if failure != nil {
		c.change(a, func(r *app.Record) { c.fail(r, message.InRollout, "the instance", machine, failure) })
	} else if refusal := c.checkSigned(a.Name, a.Record.Version, a.Record.Good); refusal != nil {
		c.change(a, func(r *app.Record) { r.Fail(message.Untried, refusal.Error(), c.now()) })
	} else if c.controls.holds(a.Name) {
		return false
	} else if why := c.unworkable(a); why != "" {
		cause := message.InRollout
		if a.Record.NothingTried() {
			cause = message.Untried
		}
		c.change(a, func(r *app.Record) { r.Fail(cause, why, c.now()) })
	}
	return a.committing || c.failForgotten(a)
}

// displacedProof is a slot in which a displaced rollout has proven its version, if the app has no
// good one. Without that, a failure would stop an instance that has served for hours, and leave nothing.
func (a *tracked) displacedProof(slots []*place.Slot) *place.Slot {
	r := a.Record
	if r.Good != nil {
		return nil
	}
	for _, s := range slots {
		// Anything older has failed, or was removed.
		displaced := s.OrderedBy > max(a.Known.Verdict.Generation, r.Purged) && s.OrderedBy < r.Generation
		if displaced && s.Phase == order.Proven && s.Detail != nil {
			return s
		}
	}
	return nil
}

// brokenInstance finds an instance of the rollout's version that has failed.
func (a *tracked) brokenInstance(slots []*place.Slot) (machine int, failure *order.Failure) {
	if a.Record.Phase != app.Rolling {
		return 0, nil
	}
	if s := place.Failing(slots, a.Record.Version); s != nil {
		return s.Machine, s.Failure
	}
	for _, s := range slots {
		if a.relapses[s.Machine] >= mostRelapses {
			return s.Machine, &order.Failure{Problem: fmt.Sprintf("exited %d times, each after minHealthy had passed", mostRelapses)}
		}
	}
	return 0, nil
}

// unworkable says why the generation could never start, so that nothing is stopped for it.
func (c *Controller) unworkable(a *tracked) string {
	if _, err := a.Record.Version.Spec.Unseal(a.Name, c.config.Unseal); err != nil {
		return err.Error()
	}
	if files := c.apps[unbound(a.Record.Version)]; files != nil && app.IsFiles(files.Record.Good) {
		if err := c.checkSignedFor(a.Record.Version, files.Name, files.Record.Good); err != nil {
			return err.Error()
		}
	}
	return c.view(a).Unhoused()
}
