package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// beginTogether has stateful apps of one release begin in the same step.
func (s *rig) beginTogether(count int, edit func(message.Intent) message.Intent) {
	for index := range count {
		next := edit(stateful(1, 1))
		next.App = fmt.Sprint("db", index)
		s.send(next)
	}
	s.build(releaseOf("1"))
	s.Run(10 * time.Minute)
}

// hostsOf lists the machines of those apps' instances, in order.
func (s *rig) hostsOf(count int) string {
	var hosts []int
	for index := range count {
		for _, p := range s.instances(fmt.Sprint("db", index)) {
			hosts = append(hosts, p.machine)
		}
	}
	slices.Sort(hosts)
	return fmt.Sprint(hosts)
}

func TestStatefulAppsThatBeginTogetherSpreadOut(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(message.Intent) message.Intent{"a hook": func(next message.Intent) message.Intent { return next }, "no hook": unhooked} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.beginTogether(6, edit)
			equal(t, "their machines", s.hostsOf(6), "[0 0 1 1 2 2]")
			s.assign(message.Retire, 0)
			s.Run(time.Hour)
			equal(t, "their machines after a retirement", s.hostsOf(6), "[1 1 1 2 2 2]")
		})
	}
}

func TestAHomeKeepsItsPortBeforeItsReplicaStarts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	for index := range 2 { // so that the first machine stays the emptier
		other := onMachines(stateless(1, 1), "true")
		other.App = fmt.Sprint("other", index)
		s.deploy(other)
	}
	s.Run(time.Minute)
	s.beginTogether(3, func(next message.Intent) message.Intent {
		next = onPort(next, 80)
		next.Release = releaseOf("db")
		return next
	})
	s.build(releaseOf("db"))
	s.Run(10 * time.Minute)
	equal(t, "their machines", s.hostsOf(3), "[0 1]")
	equal(t, "the third's state", s.statusOf("db2").State, message.RollingOut)
	s.send(message.Intent{App: "db0", Generation: 2, Remove: true})
	s.Run(time.Minute)
	equal(t, "its state once the port is free", s.statusOf("db2").State, message.Running)
}

func TestAPortIsFreeOnceTheAppThatKeptItHasFailed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	first := onPort(stateful(1, 1, "HOOK=slow"), 80)
	first.Spec.Hooks.Timeout = spec.Duration(10 * time.Minute)
	s.deploy(first)
	s.Run(time.Minute)
	s.deploy(proxyOn(80))
	s.Run(time.Minute)
	equal(t, "the proxies during the hook", len(s.instances("proxy")), 0)
	s.expect(1, message.Failed)
	s.Run(time.Minute)
	equal(t, "the proxies afterwards", len(s.instances("proxy")), 1)
}

func TestAnAppSaysWhoseHomeKeepsItsPortAndGetsItOnceThatIsHeld(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(onPort(stateless(1, 1), 80))
	db := holding(onPort(stateful(1, 1, "HOOK=slow"), 80))
	db.App, db.Spec.Hooks.Timeout = "db", spec.Duration(15*time.Minute)
	s.deploy(db)
	s.Run(time.Minute)
	s.host(0).powerOff()
	s.Run(10 * time.Minute)
	contains(t, s.status().Note, "machine 1 keeps port 80 for a replica of db")
	s.Run(10 * time.Minute)
	s.expectRunning("1")
}
