package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
)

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

// stopStrays stops each replica that is not at its home, whatever else holds the app.
func (c *Controller) stopStrays(a *tracked, slots []*place.Slot) {
	for _, s := range slots {
		moved := len(a.Record.Homes) > 0 && !slices.Contains(a.Record.Homes, s.Machine)
		if app.IsStateful(s.Detail) && (moved || c.controls.retired(s.Machine)) {
			c.order(a, s, order.Order{Stop: true})
		}
	}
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
	return ""
}
