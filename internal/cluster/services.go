package cluster

import (
	"iter"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// needsMet reports whether every app that an intent needs has run at its generation.
func (c *Controller) needsMet(intent message.Intent) bool {
	for name, generation := range intent.Spec.Needs {
		if other := c.apps[name]; name != intent.App && (other == nil || !other.Record.Meets(generation)) {
			return false
		}
	}
	return true
}

// touchUsers makes the apps that need or discover an app take a step.
func (c *Controller) touchUsers(used *tracked) {
	uses := func(version *order.Version) bool {
		if version == nil || len(version.Spec.Needs)+len(version.Spec.Discover) == 0 {
			return false
		}
		return slices.Contains(version.Spec.Uses(), used.Name)
	}
	for _, a := range c.sorted {
		needs := slices.ContainsFunc(a.Record.Waiting, func(w message.Intent) bool { return len(w.Spec.Needs) > 0 })
		if needs || uses(a.Record.Version) || uses(a.Record.Good) {
			c.touch(a)
		}
	}
}

// publishAll keeps the addresses that an app uses up to date, and returns its slots in reach.
func (c *Controller) publishAll(a *tracked) []*place.Slot {
	slots := c.present(a)
	for _, s := range slots {
		if c.publish(s.Machine, s.Detail); s.Hook.State.Open() {
			c.publish(s.Machine, a.Record.Target())
		}
	}
	return slots
}

// publish brings a machine's lists of the addresses that a version uses up to date.
func (c *Controller) publish(index int, version *order.Version) {
	if version == nil || !c.machinesHeard { // a list would lack the machines that have yet to answer
		return
	}
	m := &c.sessions[index]
	for _, name := range version.Spec.Uses() {
		addresses := c.addresses(name)
		if told, ok := m.services[name]; ok && slices.Equal(told, addresses) {
			continue
		}
		if m.services == nil {
			m.services = map[string][]string{}
		}
		m.services[name] = addresses
		c.send(index, order.ToAgent{Service: &order.Service{App: name, Addresses: addresses}})
	}
}

// addServices gives a start one address of each app that it uses, for programs
// that take it as an argument. Kubernetes has its own way, and would replace its
// pods whenever a variable changed.
func (c *Controller) addServices(env map[string]string, user spec.App) {
	for _, name := range user.Uses() {
		variable, addresses := spec.ServiceVariable(name), c.addresses(name)
		if len(addresses) > 0 && user.Runtime != spec.Kubernetes && user.Env[variable]+env[variable] == "" {
			env[variable] = addresses[0]
		}
	}
}

// needsUp reports whether each service that a spec needs has a healthy instance.
func (c *Controller) needsUp(user spec.App) bool {
	for name := range user.Needs {
		version := c.standing(name)
		if version == nil || !version.Spec.Job && !c.serves(c.apps[name]) {
			return false
		}
	}
	return true
}

// awaitsServices reports whether a start is to wait for the addresses that it is given. It waits for a needed
// app as long as that may take to become healthy, and then not again until it has been proven: two may need each other.
func (c *Controller) awaitsServices(a *tracked, version *order.Version) (waits bool) {
	if version == nil || len(version.Spec.Uses()) == 0 || version.Spec.Runtime == spec.Kubernetes {
		return false
	}
	if !c.machinesHeard {
		return true
	}
	for other, patience := range c.unserved(a, version) {
		if other.awaited == 0 {
			other.awaited = c.loop.Elapsed()
		}
		waits = !c.passed(other.awaited, patience) || waits
	}
	return waits
}

// unserved yields each service that a version needs and that has no healthy instance, with its deadline.
func (c *Controller) unserved(a *tracked, version *order.Version) iter.Seq2[*tracked, time.Duration] {
	return func(yield func(*tracked, time.Duration) bool) {
		if version == nil || version.Spec.Runtime == spec.Kubernetes {
			return
		}
		for _, name := range slices.Sorted(maps.Keys(version.Spec.Needs)) {
			needed, other := c.standing(name), c.apps[name]
			if needed == nil || other == a || needed.Spec.Job || needed.Spec.Runtime == spec.Kubernetes || needed.Spec.Needs[a.Name] != 0 || c.serves(other) {
				continue
			}
			if !yield(other, time.Duration(needed.Spec.Rollout.Deadline)) {
				return
			}
		}
	}
}

// awaitedService says which one a start is waiting for, if any.
func (c *Controller) awaitedService(a *tracked, version *order.Version) string {
	for other, patience := range c.unserved(a, version) {
		if other.awaited != 0 && c.loop.Elapsed() < other.awaited+patience {
			return "it waits for " + other.Name + ", which it needs, to be healthy"
		}
	}
	return ""
}

func (c *Controller) serves(a *tracked) bool {
	return slices.ContainsFunc(c.present(a), func(s *place.Slot) bool { return s.Phase >= order.Healthy })
}

// needGone names an app that a spec needs and that is no longer here. One that is merely down says so itself.
func (c *Controller) needGone(user spec.App) string {
	for _, name := range slices.Sorted(maps.Keys(user.Needs)) {
		if c.standing(name) == nil {
			return "it needs " + name + ", which is not on this cluster"
		}
	}
	return ""
}

// standing is the version that an app is to run, or holds after a failure.
func (c *Controller) standing(name string) *order.Version {
	if a := c.apps[name]; a != nil {
		return c.view(a).Shown()
	}
	return nil
}

func (c *Controller) addresses(name string) (addresses []string) {
	if c.apps[name] == nil {
		return nil
	}
	for _, s := range c.present(c.apps[name]) {
		if s.Phase >= order.Healthy && s.Port != 0 {
			addresses = append(addresses, net.JoinHostPort(c.machines[s.Machine].Host, strconv.Itoa(s.Port)))
		}
	}
	return addresses
}
