package agent

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/protocol/spec"
)

// A controller only counts devices, and may be wrong: it does not see a process that is still stopping,
// nor wait for a job's run. The agent names the devices, and it alone sees that no two apps have one.
// It stores nothing for that: a process that outlives it comes back with its own.

// loan is what one live process has of its machine.
type loan struct {
	app       string
	resources spec.Resources
	devices   map[spec.Resource][]string
	// run is set for a job's.
	run bool
}

// reserves is false for a service's hook, which runs within what its app has.
func (i Instance) reserves() bool { return !i.Spec.Resources.IsZero() && (!i.Hook || i.Spec.Job) }

// DevicePaths lists the files in /dev that the instance is given.
func (i Instance) DevicePaths() []string {
	paths := slices.Clone(i.Spec.Devices)
	for _, kind := range slices.Sorted(maps.Keys(i.Devices)) {
		for _, name := range i.Devices[kind] {
			if spec.IsDevicePath(name) && !slices.Contains(paths, name) {
				paths = append(paths, name)
			}
		}
	}
	return paths
}

// lend gives an instance its devices, just before its start. shortage must have found none.
func (a *Agent) lend(in *Instance) {
	for kind, count := range in.Spec.Resources.All() {
		if !kind.IsDevice() || !in.reserves() {
			continue
		}
		if in.Devices == nil {
			in.Devices = map[spec.Resource][]string{}
		}
		in.Devices[kind] = a.freeDevices(in.App, kind)[:count]
		in.Env[kind.Variable()] = strings.Join(in.Devices[kind], ",")
	}
	a.noteLoan(*in)
}

func (a *Agent) noteLoan(in Instance) {
	if in.reserves() {
		a.loans[in.ID] = loan{app: in.App, resources: in.Spec.Resources, devices: in.Devices, run: in.Hook}
	}
}

// endLoan follows the exit of all an instance's processes.
func (a *Agent) endLoan(id string) {
	if _, lent := a.loans[id]; !lent {
		return
	}
	delete(a.loans, id)
	for _, s := range a.sorted() {
		if s.launch != nil || s.hook != nil {
			s.changed()
		}
	}
}

// freeDevices lists those of a kind that no other app has.
func (a *Agent) freeDevices(app string, kind spec.Resource) []string {
	free := slices.Clone(a.config.Offer.Devices(kind))
	for _, l := range a.loans {
		for lentAs, lent := range l.devices {
			// The administrator may have moved a file to another kind since it was lent.
			held := func(name string) bool {
				return (lentAs == kind || spec.IsDevicePath(name)) && slices.Contains(lent, name)
			}
			if l.app != app {
				free = slices.DeleteFunc(free, held)
			}
		}
	}
	return free
}

// shortage names what a process of some spec must wait for, if anything.
func (s *slot) shortage(wanted spec.App) spec.Resource {
	for resource, amount := range wanted.Resources.All() {
		if resource.IsDevice() && int64(len(s.agent.freeDevices(s.app, resource))) < amount {
			return resource
		}
		if !resource.IsDevice() && s.awaitsRoom(resource, amount) {
			return resource
		}
	}
	return ""
}

// awaitsRoom reports whether memory or cpu is short until some process ends that is going to. One that
// is to stay keeps nothing waiting, or an offer that was lowered would leave a crashed instance down.
func (s *slot) awaitsRoom(resource spec.Resource, amount int64) (awaits bool) {
	for id, l := range s.agent.loans {
		if held := l.resources.Of(resource); l.app != s.app && held > 0 {
			amount, awaits = amount+held, awaits || !s.agent.slots[l.app].keeps(id)
		}
	}
	return awaits && !s.agent.config.Offer.Total().Admits(resource, amount)
}

func (s *slot) keeps(id string) bool { return s.current() && s.instance.id == id }

// awaitedLoan says what the slot's next instance waits for, unless that is only for others to stop.
func (s *slot) awaitedLoan() string {
	a, short := s.agent, s.shortage(s.Version.Spec)
	if short == "" {
		return ""
	}
	if !a.config.Offer.Total().Admits(short, s.Version.Spec.Resources.Of(short)) {
		return fmt.Sprintf("it offers %s", short.Text(a.config.Offer.Total().Of(short)))
	}
	var holders []string
	for id, l := range a.loans {
		switch {
		case l.app == s.app || l.resources.Of(short) == 0:
		case l.run || a.slots[l.app].keeps(id):
			holders = append(holders, l.app)
		default:
			return ""
		}
	}
	slices.Sort(holders)
	return fmt.Sprintf("its %s is taken by %s", short, strings.Join(holders, ", "))
}
