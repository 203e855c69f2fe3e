package cluster

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// touchUsers makes the apps that need, discover or use an app take a step.
func (c *Controller) touchUsers(used *tracked) {
	uses := func(version *order.Version) bool {
		if version == nil || len(version.Spec.Needs)+len(version.Spec.Discover)+len(version.Spec.Uses) == 0 {
			return false
		}
		return slices.Contains(version.Spec.Uses, used.Name) || slices.Contains(version.Spec.Addressed(), used.Name)
	}
	for _, a := range c.sorted {
		needs := slices.ContainsFunc(a.Record.Waiting, func(w message.Intent) bool {
			w = app.WithTarget(a.Record, w)
			return len(w.Spec.Needs)+len(w.Spec.Uses) > 0 || !w.Ties.IsZero()
		})
		_, grouped := a.Record.Ties.Group[used.Name]
		if needs || grouped || uses(a.Record.Version) || uses(a.Record.Good) || uses(app.Serving(a.Record)) {
			c.touch(a)
		}
	}
}

// publishAll keeps the addresses that an app uses up to date on some of its machines.
func (c *Controller) publishAll(a *tracked, slots []*place.Slot) {
	lists := addressLists{}
	for _, s := range slots {
		c.publish(a, s, s.Detail, lists)
		if s.Hook.State.Open() {
			c.publish(a, s, a.Record.Target(), lists)
		}
		if s.Outgoing.Version != 0 { // it serves on, and may use an app that its successor does not
			c.publish(a, s, app.Serving(a.Record), lists)
			c.publish(a, s, a.Record.Version, lists)
		}
	}
}

// addressLists works each app's list out once, for however many machines are told it at one moment.
type addressLists map[string]addressList

type addressList struct {
	order.Service
	// complete is as in place.View.AddressesOf.
	complete bool
}

func (l addressLists) of(v *place.View, name string) (service order.Service, complete bool) {
	list, known := l[name]
	if !known {
		list.App, list.Spread = name, v.Interchangeable(name)
		list.Addresses, list.complete = v.AddressesOf(name)
		list.Senders = place.Senders(v.Machines, list.Addresses)
		l[name] = list
	}
	return list.Service, list.complete
}

// publish brings a machine's lists of the addresses that a version uses up to date.
func (c *Controller) publish(a *tracked, s *place.Slot, version *order.Version, lists addressLists) {
	if version == nil || !c.machinesHeard { // a list would lack the machines that have yet to answer
		return
	}
	m, starting := &c.sessions[s.Machine], s.Ask != 0 || s.Hook.Ask != 0
	for _, name := range version.Spec.Addressed() {
		service, complete := lists.of(c.view(a), name)
		told, ok := m.services[name]
		hasBetter := !ok && !complete && !starting // from an earlier leader
		isSame := slices.Equal(told.Addresses, service.Addresses) && told.Spread == service.Spread && slices.Equal(told.Senders, service.Senders)
		if hasBetter || ok && isSame {
			continue
		}
		if m.services == nil {
			m.services = map[string]order.Service{}
		}
		m.services[name] = service
		c.send(s.Machine, order.ToAgent{Service: &service})
	}
}

// addServices gives a start one address of each app that it uses, for programs
// that take it as an argument. Kubernetes has its own way, and would replace its
// pods whenever a variable changed.
func addServices(v *place.View, env map[string]string, user spec.App) {
	for _, name := range user.Addressed() {
		_, needed := user.Needs[name]
		variable, address := spec.ServiceVariable(name), v.AddressOf(name, needed)
		if address != "" && user.Runtime != spec.Kubernetes && user.Env[variable]+env[variable] == "" {
			env[variable] = address
		}
	}
}

// awaitsServices reports whether a start is to wait for the addresses or files that it is given.
func (c *Controller) awaitsServices(a *tracked, version *order.Version) bool {
	if unbound(version) != "" {
		return true
	}
	if len(version.Spec.Addressed()) == 0 || app.RunsInKubernetes(version) {
		return false
	}
	if !c.machinesHeard {
		return true
	}
	v := c.view(a)
	for _, other := range v.Unserved(version) {
		other.Awaited = cmp.Or(other.Awaited, v.Now)
	}
	wait := v.AwaitedNeed(version)
	c.wakeAt(v.NextChange) // a permit is given between steps
	if wait != a.wait {
		a.wait = wait
		c.reporter.changed(false)
	}
	return wait.Text != ""
}
