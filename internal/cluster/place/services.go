package place

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// stillListed is in wall time. It covers an agent's restart, and is short since the machine may be dead.
const stillListed = 5 * time.Second

// of is the view of another app, or nil if the site has no such app.
func (v *View) of(name string) *View {
	if other := v.Apps[name]; other != nil {
		return &View{Site: v.Site, App: other, Clock: v.Clock}
	}
	return nil
}

// shownOf is the version that another app is to run, or holds after a failure.
func (v *View) shownOf(name string) *order.Version {
	if other := v.of(name); other != nil {
		return other.Shown()
	}
	return nil
}

// Serves reports whether the app has a healthy instance in reach.
func (v *View) Serves() bool { return slices.ContainsFunc(v.Present(), (*Slot).serving) }

func (v *View) address(s *Slot, port int) string {
	return net.JoinHostPort(v.Machines[s.Machine].Host, strconv.Itoa(port))
}

// AddressesOf lists the host:port of each healthy instance of an app. An instance outlives its
// agent, so it is stillListed after that has left, or for Grace if no other serves.
// complete is false if one may be missing that an earlier leader knew of.
func (v *View) AddressesOf(name string) (addresses []string, complete bool) {
	v = v.of(name)
	if v == nil {
		return nil, true
	}
	patience := v.Grace()
	if v.Serves() {
		patience = v.wall(stillListed)
	}
	complete = true
	for machine := range v.Machines {
		m, s := &v.Machines[machine], v.Slots[machine]
		var ports []int
		if s != nil {
			ports = s.ports()
		}
		switch {
		case m.Heard && len(ports) == 0:
		case !m.Present && (v.Retired(machine) || v.passed(m.Since, patience)):
		default:
			complete = complete && len(ports) > 0 && !slices.Contains(ports, 0)
			for _, port := range slices.DeleteFunc(ports, func(port int) bool { return port == 0 }) {
				addresses = append(addresses, v.address(s, port))
			}
		}
	}
	return addresses, complete
}

// Senders is order.Service.Senders for some instances' addresses.
func Senders(machines []Machine, instances []string) (senders []string) {
	hosts := map[string]bool{}
	for _, instance := range instances {
		host, _, _ := net.SplitHostPort(instance) // View.address joined them
		hosts[host] = true
	}
	for i := range machines {
		switch m := &machines[i]; {
		case !hosts[m.Host]:
		case len(m.Addresses) == 0:
			return nil
		default:
			senders = append(senders, m.Addresses...)
		}
	}
	slices.Sort(senders)
	return slices.Compact(senders)
}

// ports has that of each instance that is up and has one. It is 0 until an agent that has restarted has checked the instance.
func (s *Slot) ports() (ports []int) {
	if s.Up() && (s.Port != 0 || s.Unchecked) {
		ports = append(ports, s.Port)
	}
	if s.Outgoing.Version != 0 {
		ports = append(ports, s.Outgoing.Port)
	}
	return ports
}

// Interchangeable reports whether any instance of an app can stand in for any other.
func (v *View) Interchangeable(name string) bool {
	other := v.Apps[name]
	return other != nil && !slices.ContainsFunc(other.inOrder, func(s *Slot) bool { return s.occupied() && (s.Detail == nil || s.Detail.Spec.Stateful) })
}

// AddressOf is the one address of an app that a start is given: a healthy instance's
// if there is one in reach, or else the likeliest to work.
func (v *View) AddressOf(name string, evenUnhealthy bool) string {
	other := v.of(name)
	if other == nil {
		return ""
	}
	var unhealthy string
	for _, s := range other.Present() {
		if s.Port != 0 && s.healthy() {
			return v.address(s, s.Port)
		} else if s.Outgoing.Port != 0 {
			return v.address(s, s.Outgoing.Port)
		} else if s.Port != 0 && s.Phase == order.Unhealthy && evenUnhealthy {
			unhealthy = cmp.Or(unhealthy, v.address(s, s.Port))
		}
	}
	if listed, _ := v.AddressesOf(name); len(listed) > 0 {
		return listed[0]
	}
	return unhealthy
}

// NeedsMet reports whether every other app that a spec needs has run at its generation, and the Files that it uses are here.
func (v *View) NeedsMet(user spec.App) bool {
	for name, generation := range user.Needs {
		if other := v.Apps[name]; name != v.Name && (other == nil || !other.Record.Meets(generation)) {
			return false
		}
	}
	return !slices.ContainsFunc(user.Uses, func(name string) bool {
		files := v.Apps[name]
		return files == nil || !app.IsFiles(files.Record.Good) || files.Record.Behind()
	})
}

// NeedDown names an app that a spec needs, and that is not here or is a service with no healthy instance, if any is.
func (v *View) NeedDown(user spec.App) string {
	for _, name := range slices.Sorted(maps.Keys(user.Needs)) {
		needed := v.shownOf(name)
		if needed == nil || needed.Spec.IsService() && !v.of(name).Serves() {
			return name
		}
	}
	return ""
}

// NeedGone names an app that a spec needs and that is no longer here. One that is merely down raises its own alert.
func (v *View) NeedGone(user spec.App) string {
	for _, name := range slices.Sorted(maps.Keys(user.Needs)) {
		if v.shownOf(name) == nil {
			return "it needs " + name + ", which is not on this cluster"
		}
	}
	return ""
}

// NeedLost names a generation that the app's own began on, and that has been reverted or rolled back since.
func (v *View) NeedLost() string {
	needs := v.Record.Version.Spec.Needs.AtLeast(v.Record.Ties.Awaits)
	for _, name := range slices.Sorted(maps.Keys(needs)) {
		if other := v.Apps[name]; other != nil && other.Record.Proven > 0 && !other.Record.Meets(needs[name]) {
			return note("it needs generation %d of %s, which has gone back to generation %d", needs[name], name, other.Record.GoodOrigin())
		}
	}
	return ""
}

// Unserved lists the services that a version needs and that have no healthy instance.
// It leaves out those that need this app in turn, or neither could start first.
func (v *View) Unserved(version *order.Version) (unserved []*View) {
	if version == nil || app.RunsInKubernetes(version) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(version.Spec.Needs)) {
		if other := v.of(name); v.hasAddress(name) && !other.Serves() && !v.neededBy(name, map[string]bool{}) {
			unserved = append(unserved, other)
		}
	}
	return unserved
}

// hasAddress reports whether an app is of a kind that starts wait for.
func (v *View) hasAddress(name string) bool {
	shown := v.shownOf(name)
	return shown != nil && shown.Spec.IsService() && !app.RunsInKubernetes(shown)
}

// neededBy reports whether an app is this one, or may wait for it, directly or through others.
// A version that is left on its machines may need other apps than its target does.
func (v *View) neededBy(name string, seen map[string]bool) bool {
	if !v.hasAddress(name) || seen[name] {
		return false
	}
	seen[name] = true
	needsThis := func(version *order.Version) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(version.Spec.Needs)), func(next string) bool { return v.neededBy(next, seen) })
	}
	user := v.of(name)
	return name == v.Name || needsThis(user.Shown()) || slices.ContainsFunc(user.Present(), func(s *Slot) bool { return needsThis(s.version()) })
}

// AwaitedNeed says which needed app a start of a version has begun to wait for, if any. It waits
// for a healthy instance as long as that may take, and then for one in any health: the
// start may be what mends it. With no address at all it could only fail.
func (v *View) AwaitedNeed(version *order.Version) Reason {
	for _, other := range v.Unserved(version) {
		ownAddress := version.Spec.Env[spec.ServiceVariable(other.Name)] != ""
		switch {
		case other.Awaited == 0:
		case !v.passed(other.Awaited, time.Duration(other.Shown().Spec.Rollout.Deadline)):
			return Reason{Text: "it waits for " + other.Name + ", which it needs, to be healthy"}
		case !ownAddress && v.AddressOf(other.Name, true) == "":
			return Reason{Text: "it waits for " + other.Name + ", which it needs, and which runs nowhere; mend that, or list it under discover to start without it", Stuck: true}
		}
	}
	return Reason{}
}

// awaitedNeed is AwaitedNeed for the starts that the plan calls for.
func (d *draft) awaitedNeed() Reason {
	for _, p := range d.Places {
		if s := d.slot(p.Machine); p.Run != nil && len(p.Run.Spec.Needs) > 0 && (s.Version != p.Run.ID || s.Ask != 0) {
			if reason := d.AwaitedNeed(p.Run); reason.Text != "" {
				return reason
			}
		}
	}
	return Reason{}
}
