package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/spec"
)

// An app's objects in Kubernetes are on no machine. Those that have run the app take
// them down by themselves, but may be away, so one that is in reach is always told to.

const awaitsKubernetes = "no machine that reaches Kubernetes is up"

// leaveKubernetes takes down what a generation that has settled on another runtime left in Kubernetes.
func (c *Controller) leaveKubernetes(a *tracked) {
	r, target := a.Record, a.Record.Target()
	c.passAbandon(a)
	if c.mayReturnToKubernetes(a) {
		return
	}
	if (r.Phase == app.Running || r.Phase == app.Failed) && target != nil && !app.RunsInKubernetes(target) && (r.Outside == r.Generation || app.RunsInKubernetes(r.Version)) {
		c.withdraw(a, target)
	}
}

// mayReturnToKubernetes reports whether a generation runs, and may yet be reverted to a version in Kubernetes, on probation or with its group.
func (c *Controller) mayReturnToKubernetes(a *tracked) bool {
	r := a.Record
	if r.Phase != app.Running || !app.RunsInKubernetes(r.Prior) {
		return false
	}
	return r.OnProbation() || r.GroupFallback() != nil && slices.ContainsFunc(slices.Sorted(maps.Keys(r.Ties.Group)), func(name string) bool {
		other := c.apps[name]
		return other == nil || other.Record.MayFailAs(r)
	})
}

// givesBack reports whether a generation leaves Kubernetes by going back, to another runtime or to before the install.
func givesBack(r *app.Record) bool {
	return r.Ties.GivesBack || r.Outside == r.Generation && (r.Rollback || r.Phase.TurnedBack())
}

// passAbandon tells the machines that reach Kubernetes which generation is to wait for no hook there, and which for no removal.
func (c *Controller) passAbandon(a *tracked) {
	abandon, callOff := a.Record.Abandoned, a.Record.CallsOff(c.reached)
	if max(abandon, callOff) == 0 {
		return
	}
	for _, s := range c.present(a) {
		if news := s.Abandoned < abandon || s.CallOff < callOff; news && c.machines[s.Machine].Labels[spec.Kubernetes.Label()] != "" {
			s.Abandoned, s.CallOff = abandon, callOff
			c.order(a, s, order.Order{Abandon: abandon, CallOff: callOff})
		}
	}
}

// clearedKubernetes reports whether an app with no instance left has nothing in Kubernetes either.
func (c *Controller) clearedKubernetes(a *tracked) bool {
	r := a.Record
	ranInKubernetes := r.Outside != 0 || app.RunsInKubernetes(r.Version)
	if !ranInKubernetes && (!r.Gap || r.Purged != r.Generation) {
		return true
	}
	if s := c.withdraw(a, nil); s != nil && !s.Acknowledged() {
		return false
	} else if s == nil && r.Phase == app.Removing {
		for index, m := range c.machines {
			// On a mere doubt, a machine that has not been heard is not waited for. It purges what it has run when it returns.
			mayReach := m.Labels[spec.Kubernetes.Label()] != "" || !m.Told && ranInKubernetes
			if m.Present || c.controls.retired(index) || !mayReach {
				continue
			}
			if note := fmt.Sprintf("%s; bring machine %d back, or retire it", awaitsKubernetes, index); r.Note != note {
				c.change(a, func(r *app.Record) { r.Note = note })
			}
			return false
		}
	}
	if strings.HasPrefix(r.Note, awaitsKubernetes) {
		c.change(a, func(r *app.Record) { r.Note = "" })
	}
	return !a.committing
}

// outlivedPurge is what a machine says that the generation has had to leave in Kubernetes.
func (c *Controller) outlivedPurge(a *tracked) string {
	for _, s := range c.present(a) {
		if s.Left != "" && s.Generation == a.Record.Generation {
			return truncate(s.Left, app.LongestNote)
		}
	}
	return ""
}

// withdraw sees that a machine in reach has been told to take the app down in this
// generation, and returns its slot, or nil if none can. That machine may be running target.
func (c *Controller) withdraw(a *tracked, target *order.Version) *place.Slot {
	r, slots := a.Record, c.present(a)
	if at := slices.IndexFunc(slots, func(s *place.Slot) bool { return s.Withdrawn == r.Generation }); at >= 0 {
		return slots[at]
	}
	able := func(index int) bool {
		m, s := c.machines[index], a.Slots[index]
		return m.Present && m.Labels[spec.Kubernetes.Label()] != "" && (s == nil || s.Version == 0 || s.Version == app.IDOf(target))
	}
	for index := range c.machines {
		if able(index) {
			s := c.slot(a, index)
			o := order.Order{Stop: s.Version == 0, Withdraw: true, WithdrawData: r.Purged == r.Generation, WithdrawRelease: r.Leaving, Abandon: r.Abandoned, CallOff: r.CallsOff(c.reached)}
			o.WithdrawGivesBack = givesBack(r)
			o.WithdrawUndoes = target == nil && r.Phase != app.Removing && r.Phase != app.Removed
			if !o.Stop {
				o.Run = target
			}
			s.Withdrawn = r.Generation
			c.order(a, s, o)
			return s
		}
	}
	return nil
}
