package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// hiccup is how long, in wall time, a machine must have been down before a
// rollout may end with fewer replicas for lack of it.
const hiccup = 10 * time.Second

// grace is how long a machine may be down before its instances are replaced
// and its hook is given up. It covers a reboot.
func (c *Controller) grace() time.Duration { return 2*time.Minute + c.wall(hiccup) }

// placement is where a version should run now.
type placement struct {
	// chosen are best first. spare are the other slots that hold a version.
	chosen, spare []*place.Slot
	// short is true if there are fewer machines in reach than replicas.
	short bool
}

// proven reports whether every chosen machine has proven a version.
func (p placement) proven(version *order.Version) bool {
	return !slices.ContainsFunc(p.chosen, func(s *place.Slot) bool { return s.Version != version.ID || s.Phase != order.Proven })
}

// How well a machine suits a version, best first.
const (
	provenThere = iota
	startedThere
	placedThere
	fetchingThere
	otherVersionThere
	nothingThere
	shunned
)

func (c *Controller) suitability(s *place.Slot, version *order.Version) int {
	switch {
	case s.Version == version.ID && s.Phase == order.Proven:
		return provenThere
	case s.Unfit == version.ID && s.Phase < order.Healthy:
		return shunned
	case s.Version == version.ID && s.Phase != order.Idle:
		return startedThere
	case s.ShunnedUntil > c.loop.Elapsed() || s.Stuck != "" || s.FetchStuck != "" || c.hung(s):
		return shunned
	case s.Version == version.ID:
		return placedThere
	case s.Fetch == version.Release.Short():
		return fetchingThere
	case s.Version != 0:
		return otherVersionThere
	}
	return nothingThere
}

// hung reports whether a machine has neither got a release nor failed to, as
// one with a dying disk may.
func (c *Controller) hung(s *place.Slot) bool {
	return (s.Version != 0 && !s.Ran && s.Ask == 0 || s.Fetch != 0 && !s.Fetched) && c.passed(s.Ordered, c.wall(hungAfter))
}

// choose picks the machines for a version.
func (c *Controller) choose(a *tracked, version *order.Version, slots []*place.Slot) placement {
	var machines []int
	replicas := int(version.Spec.Replicas)
	switch {
	case version.Spec.Stateful:
		machines = c.atHome(a, version)
	case version.Spec.Replicas == spec.All:
		machines, replicas = c.best(a, version, len(c.machines), nil), c.size
	default:
		machines = c.best(a, version, replicas-max(c.awaited(a, version, slots), c.withheld(a, version, slots)), nil)
	}
	p := placement{short: len(machines) < replicas}
	chosen := make([]bool, len(c.machines))
	for _, index := range machines {
		p.chosen, chosen[index] = append(p.chosen, c.slot(a, index)), true
	}
	for _, s := range slots {
		if s.Version != 0 && !chosen[s.Machine] {
			p.spare = append(p.spare, s)
		}
	}
	return p
}

func (c *Controller) atHand(index int) bool {
	return index < len(c.machines) && c.machines[index].Present
}

// eligible reports whether a machine may run a version, as far as is known.
func (c *Controller) eligible(a *tracked, version *order.Version, index int) bool {
	m := &c.machines[index]
	// An agent is out of service and still runs Lodestar, so it keeps up with the others.
	inService := !c.controls.excused(index) || version.Spec.Runtime == spec.Self && (m.Present || !c.controls.retired(index))
	return inService && c.understands(a, index) && c.misfit(a, version, index) == "" && (!version.Spec.Stateful || !m.Copied)
}

// understands is false for a machine below the site's level. It would misread the spec,
// so it gets only the upgrade.
func (c *Controller) understands(a *tracked, index int) bool {
	m := &c.machines[index]
	return !m.Told || m.Level >= max(c.level, level.Previous) || a.Name == spec.SelfApp
}

// misfit says which demand of a version's spec a machine does not meet, if any.
func (c *Controller) misfit(a *tracked, version *order.Version, index int) string {
	m, port := &c.machines[index], version.Spec.Port
	if !spec.Selects(version.Spec.Machines, m.Labels) {
		return "lacks the labels under machines"
	}
	if port == 0 {
		return ""
	}
	own := a.Slots[index]
	has := own != nil && own.Detail != nil && own.Detail.Spec.Port == port
	for _, s := range m.Slots {
		switch {
		case s.App == a.Name || s.Detail == nil:
		case s.Detail.Spec.Port == port:
			return fmt.Sprintf("has given port %d to %s", port, s.App)
		case !has && c.apps[s.App].Record.KeptPort() == port:
			return fmt.Sprintf("keeps port %d for the last good release of %s", port, s.App)
		}
	}
	return ""
}

// equipped reports whether a machine has said that it has a version's runtime.
func (m *machine) equipped(version *order.Version) bool {
	return m.Labels[version.Spec.Runtime.Label()] != ""
}

// runtimeAway reports whether a machine that is out of reach has a version's runtime,
// or has not said since this controller started.
func (c *Controller) runtimeAway(version *order.Version) bool {
	for index := range c.machines {
		if m := &c.machines[index]; !m.Present && !c.controls.excused(index) && (m.equipped(version) || !m.Told) {
			return true
		}
	}
	return false
}

// best lists up to count machines in reach, best first. Instances stay where
// they are, and new ones go where the app's latest data is, or to the emptiest machines.
func (c *Controller) best(a *tracked, version *order.Version, count int, except []int) []int {
	type candidate struct {
		machine, unequipped, suitability, empty, elsewhere, fresh, load int
		used                                                            order.Use
	}
	var candidates []candidate
	slots := c.present(a)
	idle := !slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Version != 0 })
	// Only a fetch ties a service that has no homes to its hook's machine, so nothing may outrank that.
	free := version.Spec.Job || version.Spec.Stateful || len(version.Spec.Hooks.BeforeRollout) == 0
	afterJob := a.Record.Good == nil || a.Record.Good.Spec.Job
	lastUsed := func(machine int) bool {
		return free && afterJob && a.workedOn(machine) && !a.leftForService(machine, slots)
	}
	// With no instance anywhere, a job's latest data counts for more than a fetch that began while it was away.
	suitability := func(s *place.Slot) int {
		rank := c.suitability(s, version)
		if idle && rank != shunned && lastUsed(s.Machine) {
			return placedThere
		}
		return rank
	}
	consider := func(index int, s *place.Slot) {
		if c.machines[index].Present && c.eligible(a, version, index) && !slices.Contains(except, index) && (s.Version != 0 || c.portPromised(a, version, index) == "") {
			// Only if no machine has the runtime is one tried that lacks it, and it says so.
			unequipped := oneIf(!c.machines[index].equipped(version))
			var used order.Use
			if !version.Spec.Stateful || len(a.Record.Homes) == 0 { // a further home has its data set aside
				used = a.lastUse(s)
			}
			candidates = append(candidates, candidate{index, unequipped, suitability(s), oneIf(s.Version == 0), oneIf(!lastUsed(index)), oneIf(s.DataSince == 0), c.load(index), used})
		}
	}
	for _, s := range slots {
		if suitability(s) < nothingThere {
			consider(s.Machine, s)
		}
	}
	optional := version.Spec.Runtime == spec.Container || version.Spec.Runtime == spec.Kubernetes
	if len(candidates) < count || optional && slices.ContainsFunc(candidates, func(m candidate) bool { return m.unequipped > 0 }) {
		candidates = nil
		for index := range c.machines {
			consider(index, cmp.Or(a.Slots[index], &place.Slot{}))
		}
	}
	if optional && c.runtimeAway(version) {
		candidates = slices.DeleteFunc(candidates, func(m candidate) bool { return m.unequipped > 0 })
	}
	slices.SortStableFunc(candidates, func(x, y candidate) int {
		return cmp.Or(x.unequipped-y.unequipped, x.suitability-y.suitability, x.empty-y.empty, x.elsewhere-y.elsewhere, x.fresh-y.fresh, y.used.Compare(x.used), x.load-y.load)
	})
	var machines []int
	for _, m := range candidates[:min(count, len(candidates))] {
		machines = append(machines, m.machine)
	}
	return machines
}

// lastUse is when an instance, a job or this rollout's hook last worked on an empty slot's data.
// It only breaks ties, so it draws no instance away from the machine that has fetched for its hook.
func (a *tracked) lastUse(s *place.Slot) order.Use {
	if s.Version != 0 || !s.HasData() {
		return order.Use{}
	}
	used := s.Used
	if used == (order.Use{}) { // what was moved off may have gone on here, where nothing was noted
		used = a.lastMove()
	}
	switch r, worked := a.Record, a.Known.Worked; {
	// Only a hook gives a slot a number under which nothing was ordered.
	case r.Phase == app.Rolling && s.Generation == r.Generation && s.OrderedBy < s.Generation && s.Hook.State != order.HookDeclined:
		return order.Use{Generation: r.Generation, End: order.FoundRunning}
	case worked.Machine == s.Machine && worked.Generation > used.Generation:
		return order.Use{Generation: worked.Generation}
	}
	return used
}

// lastMove is the latest note of a version that was moved off a machine.
func (a *tracked) lastMove() (last order.Use) {
	for _, s := range a.Slots {
		if s.Used.End == order.MovedOff {
			last.Generation = max(last.Generation, s.Used.Generation)
		}
	}
	return last
}

// leftForService reports whether a service has taken the place of the job that last worked on a machine, and has ended elsewhere.
func (a *tracked) leftForService(machine int, slots []*place.Slot) bool {
	own := a.lastUse(a.Slots[machine])
	return (a.Record.Good == nil || a.Known.Worked.Generation < a.Record.Proven) &&
		slices.ContainsFunc(slots, func(s *place.Slot) bool { return a.lastUse(s).Compare(own) > 0 })
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func (c *Controller) load(index int) (apps int) {
	for _, s := range c.machines[index].Slots {
		apps += oneIf(s.Version != 0 || s.Fetch != 0 || c.apps[s.App].awaitsReplica(s))
	}
	return apps
}

// missingOf counts the replicas of a version for which no machine in reach has anything.
func missingOf(version *order.Version, slots []*place.Slot) int {
	missing := int(version.Spec.Replicas)
	for _, s := range slots {
		missing -= oneIf(s.Version != 0)
	}
	return missing
}

// noteUnfit has a replica move off a machine on which the good version fails, while the
// failed one is left elsewhere. It would use up maxUnavailable, and so keep that running.
func noteUnfit(r *app.Record, slots []*place.Slot) {
	needed := (r.Phase == app.Reverting || r.Phase == app.Failed) && slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.Version != 0 && s.Version != r.Good.ID })
	for _, s := range slots {
		if s.Version == s.Unfit && s.Phase == order.Proven {
			s.Unfit = 0
		} else if needed && s.Version == r.Good.ID && s.Failure != nil {
			s.Unfit = r.Good.ID
		}
	}
}

// awaited counts the missing replicas that are not replaced yet, because their
// machines went down only a moment ago. A rollout waits for none.
func (c *Controller) awaited(a *tracked, version *order.Version, slots []*place.Slot) int {
	missing := missingOf(version, slots)
	if missing <= 0 || a.Record.Phase.InProgress() {
		return 0
	}
	return min(missing, c.instancesAway(a))
}

// restarting counts the agents that have lately left with an unproven instance of a
// version. Taken for lost, each would hand its turn to the next machine, so all would
// try a broken version, or the rollout would end without it.
func (c *Controller) restarting(a *tracked, version *order.Version) (away int) {
	if version.Spec.Runtime != spec.Self && a.Record.Phase != app.Rolling {
		return 0
	}
	for index, m := range c.machines {
		s := a.Slots[index]
		away += oneIf(!m.Present && s != nil && s.Version == version.ID && s.Phase != order.Proven && !c.passed(m.Since, c.restartPatience(version)))
	}
	return away
}

// restartPatience is longer for a version of Lodestar itself, which restarts its agents.
func (c *Controller) restartPatience(version *order.Version) time.Duration {
	if version.Spec.Runtime == spec.Self {
		return c.grace()
	}
	return c.wall(hiccup)
}

// unchecked reports whether an instance may only look unhealthy because its agent has
// just restarted, and has yet to check it.
func (c *Controller) unchecked(s *place.Slot) bool {
	return s.Phase == order.Unhealthy && s.Unchecked && s.Failure == nil
}

// absencesCertain reports whether every machine out of reach has been so for
// longer than a hiccup.
func (c *Controller) absencesCertain() bool {
	return !slices.ContainsFunc(c.machines, func(m machine) bool {
		return !m.Present && (m.Up || !c.passed(m.Since, c.wall(hiccup)))
	})
}
