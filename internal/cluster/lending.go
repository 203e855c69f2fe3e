package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// lending says which machines may decode for a controller. A follower knows no machine's
// labels, so the terms name those that are needed, and the depot asks the machines for theirs.
type lending struct{ c *Controller }

// terms is intake.Intake.Terms.
func (l lending) terms(name string, releases []digest.Short, patch message.Patch) (terms depot.Terms) {
	c, a := l.c, l.c.apps[name]
	// With no intent, nothing says where the release may run.
	if a == nil || len(a.Record.Waiting) == 0 {
		return terms
	}
	// The three controllers begin at different machines.
	for i := range c.machines {
		index := (i + c.place*len(c.machines)/lan.Replicas) % len(c.machines)
		if c.machines[index].Up && l.lends(index) {
			terms.Machines = append(terms.Machines, index)
		}
	}
	terms.Needs = map[digest.Short]map[string]string{}
	for _, release := range append([]digest.Short{patch.Target}, patch.Bases...) {
		owner := a
		if !slices.Contains(releases, release) && !names(a, release) {
			other := slices.IndexFunc(c.sorted, func(other *tracked) bool { return names(other, release) })
			if other < 0 {
				continue
			}
			owner = c.sorted[other]
		}
		if needs, known := l.needs(owner); known {
			terms.Needs[release] = needs
		}
	}
	return terms
}

// names reports whether a release is known to be an app's.
func names(a *tracked, release digest.Short) bool {
	r := a.Record
	for _, version := range r.Relied() {
		if version.Release.Short() == release {
			return true
		}
	}
	return slices.Contains(r.Recent, release) || slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return w.Release.Short() == release })
}

// needs gives the labels with which a machine may run every version of an app, or be given its files by every user.
func (l lending) needs(a *tracked) (needs map[string]string, known bool) {
	specs := specsOf(a)
	if slices.ContainsFunc(specs, spec.App.IsFiles) {
		specs = nil
		for _, user := range l.c.sorted {
			specs = append(specs, slices.DeleteFunc(specsOf(user), func(s spec.App) bool { return !slices.Contains(s.Uses, a.Name) })...)
		}
	}
	needs = map[string]string{}
	for _, s := range specs {
		if s.Runtime == spec.Kubernetes {
			needs[s.Runtime.Label()] = "true"
		}
		for key, value := range s.Machines {
			if other, asked := needs[key]; asked && other != value {
				return nil, false
			}
			needs[key] = value
		}
	}
	return needs, len(specs) > 0
}

func specsOf(a *tracked) (specs []spec.App) {
	if target := a.Record.Target(); target != nil {
		specs = append(specs, target.Spec)
	}
	for _, intent := range a.Record.Waiting {
		if !intent.Release.IsZero() {
			specs = append(specs, intent.Spec)
		}
	}
	return specs
}

// mostCores is as many as one patch keeps busy. It also keeps a large site's reports from following each machine.
const mostCores = 8

// cores is Equipment.DecodeCores.
func (l lending) cores() int {
	cores := l.c.config.Cores
	for index, m := range l.c.machines {
		if m.Told && l.lends(index) {
			cores = cmp.Or(cores, depot.UsualCores) + cmp.Or(int(m.Hardware.CPU), depot.UsualCores)
		}
	}
	return max(l.c.config.Cores, min(cores, mostCores))
}

// lends is false for the machines of a small site that are controllers themselves.
func (l lending) lends(machine int) bool {
	seats := l.c.keeper.Seats()
	controller := l.c.config.HostsAgent && machine < lan.Replicas && (!seats.Alone || machine == seats.Holder(l.c.place))
	return machine < l.c.config.Listening && !controller && !l.c.controls.excused(machine)
}
