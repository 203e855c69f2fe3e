package cluster

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// An app's objects in Kubernetes are on no machine. Those that have run the app take
// them down by themselves, but may be away, so one that is in reach is always told to.

const awaitsOutside = "no machine that reaches Kubernetes is up"

func runsOutside(version *order.Version) bool {
	return version != nil && version.Spec.Runtime == spec.Kubernetes
}

// undoesOutside reports whether a start of the last good version would turn a generation's own back.
// They have the same objects, so one cannot stand in for a lost instance of the other.
func undoesOutside(good, own *order.Version) bool {
	return runsOutside(good) && runsOutside(own) && good.ID != own.ID
}

// noteOutside comes before a generation takes the record's place.
func (r *record) noteOutside(generation uint64) {
	if runsOutside(r.Good) {
		r.Leaving = r.Good.Release
	} else if r.Phase != removing {
		r.Leaving = digest.Sum{}
	}
	if runsOutside(r.Version) || runsOutside(r.Good) {
		r.Outside = generation
	} else if r.Phase == removed && r.Purged == r.Generation {
		r.Outside, r.Gap = 0, false
	}
}

// leaveOutside takes down what a generation that has settled on another runtime left in Kubernetes.
func (c *Controller) leaveOutside(a *app) {
	r, target := a.record, a.record.target()
	if (r.Phase == running || r.Phase == failed) && target != nil && !runsOutside(target) && (r.Outside == r.Generation || runsOutside(r.Version)) {
		c.withdraw(a, target)
	}
}

// clearedOutside reports whether an app with no instance left has nothing in Kubernetes either.
func (c *Controller) clearedOutside(a *app) bool {
	r := a.record
	ranOutside := r.Outside != 0 || runsOutside(r.Version)
	if !ranOutside && (!r.Gap || r.Purged != r.Generation) {
		return true
	}
	if s := c.withdraw(a, nil); s != nil && !s.acknowledged() {
		return false
	} else if s == nil && r.Phase == removing {
		for index, m := range c.machines {
			// On a mere doubt, a machine that has not been heard is not waited for. It purges what it has run when it returns.
			mayReach := m.labels[spec.Kubernetes.Label()] != "" || !m.told && ranOutside
			if m.present || c.controls.retired(index) || !mayReach {
				continue
			}
			if note := fmt.Sprintf("%s; bring machine %d back, or retire it", awaitsOutside, index); r.Note != note {
				c.change(a, func(r *record) { r.Note = note })
			}
			return false
		}
	}
	if strings.HasPrefix(r.Note, awaitsOutside) {
		c.change(a, func(r *record) { r.Note = "" })
	}
	return !a.committing
}

// outlivedPurge is what a machine says that the generation has had to leave in Kubernetes.
func (c *Controller) outlivedPurge(a *app) string {
	for _, s := range c.present(a) {
		if s.Left != "" && s.Generation == a.record.Generation && a.record.Purged == s.Generation {
			return truncate(s.Left, longestNote)
		}
	}
	return ""
}

// withdraw sees that a machine in reach has been told to take the app down in this
// generation, and returns its slot, or nil if none can. That machine may be running target.
func (c *Controller) withdraw(a *app, target *order.Version) *slot {
	r, slots := a.record, c.present(a)
	if at := slices.IndexFunc(slots, func(s *slot) bool { return s.withdrawn == r.Generation }); at >= 0 {
		return slots[at]
	}
	able := func(index int) bool {
		m, s := c.machines[index], a.slots[index]
		return m.present && m.labels[spec.Kubernetes.Label()] != "" && (s == nil || s.Version == 0 || s.Version == idOf(target))
	}
	for index := range c.machines {
		if able(index) {
			s := c.slot(a, index)
			o := order.Order{Stop: s.Version == 0, Withdraw: true, WithdrawData: r.Purged == r.Generation, WithdrawRelease: r.Leaving}
			if o.WithdrawUndoes = target == nil && r.Phase != removing && r.Phase != removed; !o.Stop {
				o.Run = target
			}
			s.withdrawn = r.Generation
			c.order(a, s, o)
			return s
		}
	}
	return nil
}
