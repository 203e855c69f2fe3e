package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
)

// A stateful replica runs only at its home, and on its own data. A home is recorded
// before the first start, and changes only when its machine is retired. The new one
// must hold nothing of the app by then: what is left there is another replica's, or stale.

// homesOf lists the homes of a version's replicas, as far as they have any.
func homesOf(a *tracked, version *order.Version) []int {
	return a.Record.Homes[:min(int(version.Spec.Replicas), len(a.Record.Homes))]
}

// atHome lists the homes at which a version may run now.
func (c *Controller) atHome(a *tracked, version *order.Version) (machines []int) {
	for replica, index := range homesOf(a, version) {
		if !c.originalAtHand(index) || c.controls.retired(index) {
			continue
		}
		s := c.slot(a, index)
		runs := s.Version == version.ID && s.Phase != order.Idle
		if !s.Foreign(replica, a.Record.Purged) && (runs || c.understands(a, index) && c.misfit(a, version, index) == "") {
			machines = append(machines, index)
		}
	}
	if len(machines) == 0 && len(version.Spec.Hooks.BeforeRollout) == 0 {
		if home, found := c.standIn(a, version); found {
			return []int{home}
		}
	}
	return machines
}

// recallHomes takes the homes from the machines, if every keeper has forgotten them.
// It reports whether it committed.
func (c *Controller) recallHomes(a *tracked, slots []*place.Slot) bool {
	if len(a.Record.Homes) > 0 || len(slots) == 0 {
		return false
	}
	told := slices.MaxFunc(slots, func(x, y *place.Slot) int {
		return cmp.Or(cmp.Compare(x.Settled.Generation, y.Settled.Generation),
			oneIf(c.controls.retired(y.Machine))-oneIf(c.controls.retired(x.Machine)), oneIf(x.Version != 0)-oneIf(y.Version != 0))
	}).Settled
	// A retired home has had a successor, which may be a machine that is away.
	outdated := slices.ContainsFunc(told.Homes, c.controls.retired) && a.Record.Version != nil && c.awaitedHome(a, a.Record.Version, 0) != ""
	if len(told.Homes) > 0 && told.Generation > a.Record.Purged && !outdated {
		c.change(a, func(r *app.Record) { r.Homes = told.Homes })
	}
	return a.committing
}

// awaitedHome names a machine out of reach that may be the forgotten home of a replica that has
// none. Any other would be for good, so only its return or its retirement ends the wait.
func (c *Controller) awaitedHome(a *tracked, version *order.Version, replica int) string {
	r, floor := a.Record, a.Known.Floor.Generation
	forgotten := floor > r.Purged && (len(r.Homes) == 0 || r.Generation <= floor)
	statelessSince := r.Good != nil && !app.IsStateful(r.Good) && r.Proven >= floor
	if !forgotten || statelessSince || replica >= int(version.Spec.Replicas) {
		return ""
	}
	for index, m := range c.machines {
		s := a.Slots[index]
		if !m.Present && !c.controls.retired(index) && (!m.Heard || s != nil && s.HasData()) {
			return fmt.Sprintf("replica %d waits for machine %d, which may have its data; bring it back, or retire it", replica, index)
		}
	}
	return ""
}

// followInstances moves the homes with an app that is not stateful, which would otherwise
// return to stale data when it next is. It reports whether it committed.
func (c *Controller) followInstances(a *tracked) bool {
	if homes := c.followedHomes(a, a.Record); !slices.Equal(homes, a.Record.Homes) && c.canRecord() {
		c.change(a, func(r *app.Record) { r.Homes = homes })
	}
	return a.committing
}

func (c *Controller) followedHomes(a *tracked, r *app.Record) []int {
	if len(r.Homes) == 0 || r.Good == nil || app.IsStateful(r.Good) || app.IsStateful(r.Target()) || r.Behind() {
		return r.Homes
	}
	var started []int
	for _, s := range c.present(a) {
		worked := r.Good.Spec.Job && a.Known.Worked.Generation >= r.Proven && a.workedOn(s.Machine) && !c.controls.retired(s.Machine)
		if worked || s.Version == r.Good.ID && s.Ran || s.Phase == order.Proven && !app.IsStateful(s.Detail) {
			started = append(started, s.Machine)
		}
	}
	if len(started) == 0 {
		return r.Homes
	}
	return c.homesAmong(a, started)
}

// homesAmong gives each home that the app has left to another of the machines that run it.
// If none is spare, the homes end before the first whose data is known to be stale.
func (c *Controller) homesAmong(a *tracked, started []int) []int {
	homes := slices.Clone(a.Record.Homes)
	var stale, kept []int
	for replica, home := range homes {
		s := cmp.Or(a.Slots[home], &place.Slot{})
		switch _, untouched := s.Owner(a.Record.Purged); {
		case c.atHand(home) && s.Version != 0, slices.Contains(started, home):
		case untouched || s.Version != 0 || home < len(c.machines) && !c.machines[home].Heard:
			kept = append(kept, replica)
		default:
			stale = append(stale, replica)
		}
	}
	spare := slices.DeleteFunc(slices.Clone(started), func(machine int) bool { return slices.Contains(homes, machine) })
	for at, replica := range slices.Concat(stale, kept) {
		if at < len(spare) {
			homes[replica] = spare[at]
		}
	}
	switch {
	case len(stale) <= len(spare):
		return homes
	case stale[len(spare)] == 0: // with none at all, they would be recalled from the machines
		return started[:1]
	}
	return homes[:stale[len(spare)]]
}

// stopStrays stops each replica that is not at its home, whatever else holds the app.
func (c *Controller) stopStrays(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		moved := len(a.Record.Homes) > 0 && !slices.Contains(a.Record.Homes, s.Machine)
		if app.IsStateful(s.Detail) && (moved || c.controls.retired(s.Machine)) {
			c.order(a, s, order.Order{Stop: true})
		}
	}
}

// settleHomes gives a home to each replica that has none. It reports whether it committed, or must wait.
func (c *Controller) settleHomes(a *tracked, version *order.Version) bool {
	if !version.Spec.Stateful {
		return false
	}
	if c.awaitsOwnMachine(a, version) {
		c.permitRestarts(a, c.present(a))
		return true
	}
	homes := c.homesInUse(a, version)
	for replica := range int(version.Spec.Replicas) {
		if replica < len(homes) && !c.mayMove(a, homes[replica]) {
			if s := a.Slots[homes[replica]]; s != nil && c.atHand(s.Machine) && !c.controls.retired(s.Machine) && s.Foreign(replica, a.Record.Purged) {
				c.setAside(a, s)
			}
			continue
		}
		if home, found := c.findHome(a, version, replica, homes); !found {
			break
		} else if replica < len(homes) {
			if stopped := slices.Index(homes, home); stopped > replica {
				homes = homes[:stopped] // the data of any above it still says whose it is
			}
			homes[replica] = home
		} else {
			homes = append(homes, home)
		}
	}
	if a.Settling = nil; !slices.Equal(homes, a.Record.Homes) {
		a.Settling = homes
		for _, home := range homes {
			if c.atHand(home) {
				c.slot(a, home) // by which other apps find it
			}
		}
		c.change(a, func(r *app.Record) { r.Homes = homes })
	}
	return a.committing
}

// awaitsReplica reports whether an empty slot is a home, or is becoming one. Other apps
// must count it, or all that begin together would take the same machine, and its port, for good.
func (a *tracked) awaitsReplica(s *place.Slot) bool {
	target := a.Record.Target()
	return s.Version == 0 && a.Record.Phase != app.Held && app.IsStateful(target) && (slices.Contains(homesOf(a, target), s.Machine) || a.committing && slices.Contains(a.Settling, s.Machine))
}

// portPromised names the other app for whose replica a machine keeps a version's port, if any.
func (c *Controller) portPromised(a *tracked, version *order.Version, index int) string {
	if version.Spec.Port == 0 {
		return ""
	}
	for _, s := range c.machines[index].Slots {
		if other := c.apps[s.App]; other != a && other.Record.HomePort() == version.Spec.Port && other.awaitsReplica(s) {
			return other.Name
		}
	}
	return ""
}

// awaitedPort says so, if a version lacks a machine and one would otherwise do.
func (c *Controller) awaitedPort(a *tracked, version *order.Version, slots []*place.Slot) string {
	if version.Spec.Stateful || missingOf(version, slots) <= 0 {
		return ""
	}
	for index, m := range c.machines {
		if other := c.portPromised(a, version, index); other != "" && m.Present && c.eligible(a, version, index) {
			return fmt.Sprintf("machine %d keeps port %d for a replica of %s", index, version.Spec.Port, other)
		}
	}
	return ""
}

// awaitsOwnMachine reports whether an app that is becoming stateful may have its data on
// a machine that is only restarting. A home elsewhere would be for good.
func (c *Controller) awaitsOwnMachine(a *tracked, version *order.Version) bool {
	r, homes := a.Record, homesOf(a, version)
	if app.IsStateful(r.Good) || !r.Phase.InProgress() {
		return false
	}
	for index, m := range c.machines {
		s := a.Slots[index]
		mayHold := s != nil && s.Version != 0 || a.workedOn(index) || !m.Heard && r.Good != nil
		needed := !slices.Contains(homes, index) && (len(homes) < int(version.Spec.Replicas) || slices.Contains(r.Homes, index))
		if !m.Present && mayHold && needed && !c.controls.excused(index) && !c.passed(m.Since, c.grace()) {
			return true
		}
	}
	return false
}

// homesInUse is a copy of the homes for a version. If the app is becoming stateful, and runs
// at those of replicas that the version lacks, they replace the ones that it has left.
func (c *Controller) homesInUse(a *tracked, version *order.Version) []int {
	homes, good := slices.Clone(homesOf(a, version)), a.Record.Good
	higher := a.Record.Homes[len(homes):]
	running := slices.DeleteFunc(slices.Clone(higher), func(home int) bool {
		return good == nil || app.IsStateful(good) || !c.atHand(home) || c.slot(a, home).Version != good.ID && (!good.Spec.Job || !a.workedOn(home))
	})
	for replica, home := range homes {
		if s := cmp.Or(a.Slots[home], &place.Slot{}); len(running) > 0 && home < len(c.machines) && c.machines[home].Heard && s.Version == 0 && (s.Fetch == 0 || good.Spec.Job) {
			homes[replica], running, higher = running[0], running[1:], nil
		}
	}
	return append(homes, higher...)
}

// mayMove reports whether a home has been given up, and its replica has had time to stop.
func (c *Controller) mayMove(a *tracked, home int) bool {
	switch s := a.Slots[home]; {
	case home >= len(c.machines): // its agent may have yet to connect
		return c.passed(0, c.wall(hiccup))
	case !c.controls.retired(home):
		return false
	case !c.atHand(home): // its agent may only be restarting
		return c.passed(c.machines[home].Since, c.wall(hiccup))
	default:
		return s == nil || s.Version == 0 && !c.stopping(s)
	}
}

// findHome picks a machine for a replica. If the best has to be cleared first, it begins that.
func (c *Controller) findHome(a *tracked, version *order.Version, replica int, homes []int) (home int, found bool) {
	barred, used := slices.Clone(homes), slices.Clone(homes)
	var own *place.Slot
	for _, s := range c.present(a) {
		switch owner, known := s.Owner(a.Record.Purged); {
		case slices.Contains(homes, s.Machine) || c.controls.retired(s.Machine):
		case known && owner >= len(homes): // its home was forgotten, and this may be it
			if barred, used = append(barred, s.Machine), append(used, s.Machine); owner == replica && (own == nil || s.DataSince > own.DataSince) {
				own = s
			}
		case s.Vacant():
		// An app that becomes stateful keeps what it has.
		case !known && (len(a.Record.Homes) == 0 || s.Detail != nil && !s.Detail.Spec.Stateful && s.Version == app.IDOf(a.Record.Good)):
		default:
			used = append(used, s.Machine)
		}
	}
	if own != nil {
		return own.Machine, true
	}
	if replica >= len(homes) && c.awaitedHome(a, version, replica) != "" {
		return 0, false
	}
	if vacant := c.best(a, version, 1, used); len(vacant) > 0 {
		return vacant[0], true
	}
	if clearable := c.best(a, version, 1, barred); len(clearable) > 0 {
		c.setAside(a, c.slot(a, clearable[0]))
	} else if s := c.stoppedHome(a, version, homes); s != nil && s.Vacant() {
		return s.Machine, true
	} else if s != nil {
		c.setAside(a, s)
	}
	return 0, false
}

// stoppedHome is the last resort: the machine of the highest replica that neither the
// target nor its revert would run. It is nil while another may only be rebooting.
func (c *Controller) stoppedHome(a *tracked, version *order.Version, homes []int) (found *place.Slot) {
	if c.rebooting() {
		return nil
	}
	highest := -1
	for _, wanted := range []*order.Version{a.Record.Target(), a.Record.Good} {
		if app.IsStateful(wanted) {
			highest = max(highest, int(wanted.Spec.Replicas)-1)
		}
	}
	for _, index := range c.best(a, version, len(c.machines), nil) {
		s := c.slot(a, index)
		replica := slices.Index(homes, index)
		if owner, known := s.Owner(a.Record.Purged); replica < 0 && known {
			replica = owner
		}
		// A stand-in still runs as its rollout settles, and the next may begin at once.
		if replica > highest && (s.Version == 0 || s.Version == app.IDOf(a.Record.Good)) {
			found, highest = s, replica
		}
	}
	return found
}

// rebooting reports whether a machine in service has been out of reach for only a short while.
func (c *Controller) rebooting() bool {
	for index, m := range c.machines {
		if !m.Present && !c.controls.excused(index) && !c.passed(m.Since, c.grace()) {
			return true
		}
	}
	return false
}

// setAside has a machine move the app's data out of use. The keepers are asked first, since
// a leader that was deposed unawares would take a replica's new home for a machine to clear.
func (c *Controller) setAside(a *tracked, s *place.Slot) {
	if s.Clearing || s.Version == 0 && s.Busy || !s.Acknowledged() {
		return
	}
	s.Clearing = true
	homes := a.Known.Homes
	c.consult(a, func(value known.App, err error) {
		if s.Clearing = false; err == nil && value.Homes.Compare(homes) == 0 && a.Slots[s.Machine] == s && c.atHand(s.Machine) {
			c.order(a, s, order.Order{Stop: true, SetAside: true})
		} else {
			c.wake.Within(c.wall(commitRetry))
		}
	})
}

// failMisfit fails a generation that a replica's home cannot take, before anything is
// stopped for it. The replica cannot move without leaving its data.
func (c *Controller) failMisfit(a *tracked) bool {
	why := c.misfitHome(a, a.Record.Version)
	if why != "" {
		c.change(a, func(r *app.Record) { r.Fail(why, c.now()) })
	}
	return why != ""
}

// misfitEverywhere says why no machine could take a version. One that is away or drained counts as it was last heard.
func (c *Controller) misfitEverywhere(a *tracked, version *order.Version) (why string) {
	if version.Spec.Stateful {
		return c.misfitHome(a, version)
	}
	for index, m := range c.machines {
		if c.controls.retired(index) {
			continue
		}
		misfit := c.misfit(a, version, index)
		if misfit == "" || !m.Told {
			return ""
		}
		why = cmp.Or(why, fmt.Sprintf("no machine fits it, and machine %d %s", index, misfit))
	}
	return why
}

// placeable reports whether any instance of a version could start now.
func (c *Controller) placeable(a *tracked, version *order.Version) bool {
	if version.Spec.Stateful && len(c.atHome(a, version)) > 0 {
		return true
	}
	return (!version.Spec.Stateful || c.homeless(a, version) != "") && len(c.best(a, version, 1, nil)) > 0
}

func (c *Controller) misfitHome(a *tracked, version *order.Version) string {
	if !version.Spec.Stateful {
		return ""
	}
	for replica, index := range homesOf(a, version) {
		if !c.atHand(index) || c.controls.retired(index) {
			continue
		}
		if why := c.misfit(a, version, index); why != "" {
			return fmt.Sprintf("replica %d has its data on machine %d, which %s; change that, or retire the machine, or purge the app", replica, index, why)
		}
	}
	return ""
}

// homeless says why a stateful replica has nowhere to run, if one has not.
func (c *Controller) homeless(a *tracked, version *order.Version) string {
	if version == nil || !version.Spec.Stateful {
		return ""
	}
	homes := homesOf(a, version)
	replica := slices.IndexFunc(homes, c.controls.retired)
	if replica < 0 {
		replica = len(homes)
		if why := c.awaitedHome(a, version, replica); why != "" {
			return why
		}
	}
	if replica < int(version.Spec.Replicas) {
		return fmt.Sprintf("replica %d waits for a machine that fits the spec, is not drained, and is free of the app's other data", replica)
	}
	return c.misfitHome(a, version)
}

// homeAway names a home that is out of reach or a copy, once that has lasted, or a machine that may be one.
func (c *Controller) homeAway(a *tracked, version *order.Version) string {
	for replica, index := range homesOf(a, version) {
		switch {
		case index >= len(c.machines) || c.controls.retired(index) || c.originalAtHand(index):
		case c.atHand(index):
			return fmt.Sprintf("replica %d waits for machine %d, which runs on a copy of its data; enlist it if the original is gone", replica, index)
		case c.passed(c.machines[index].Since, c.grace()):
			return fmt.Sprintf("replica %d waits for machine %d, which has its data; bring it back, or retire it", replica, index)
		}
	}
	return c.awaitedHome(a, version, len(homesOf(a, version)))
}
