package cluster

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// bootCopy puts a computer with a copy of a machine's disk in its place.
func (s *rig) bootCopy(m *fakeRuntime) {
	m.powerOff()
	m.copied = true
	m.Host.Start()
	s.Run(time.Hour)
}

func TestCopyOfAMachineRunsNoStatefulReplicaUntilItIsEnlisted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	stateful := intent(1, "a")
	stateful.Spec.Stateful = true
	s.install(stateful)
	home := s.host(0)
	s.bootCopy(home)
	s.expectRunning("a a")
	contains(t, strings.Join(s.report.Problems, "; "), "runs on a copy of its data")

	for _, c := range s.controllers[:2] {
		c.PowerOff()
	}
	s.bootCopy(home)
	s.expectRunning("a a")

	s.startAll()
	s.ask(message.Request{ID: 1, Action: message.Enlist, Machine: home.index})
	s.Run(10 * time.Minute)
	s.expectRunning("a a a")
	equal(t, "problems", len(s.report.Problems), 0)
	equal(t, "it is a copy at its next start", home.copied, false)
}

func TestCopyOfAMachineDoesNotEndTheOriginalsHook(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	slow := intent(2, "b", "HOOK=slow")
	slow.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(slow)
	s.await("the hook", func() bool { return len(s.hooks) == 2 })
	host := s.machines[s.hooks[1].machine]
	s.bootCopy(host)
	s.expectRunning("a a a")
	contains(t, s.status().Note, "enlist it")
	s.ask(message.Request{ID: 1, Action: message.Enlist, Machine: host.index})
	s.expect(2, message.Running)
}
