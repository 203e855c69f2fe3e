package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func onPort(next message.Intent, port int) message.Intent {
	next.Spec.Port = port
	return next
}

func proxyOn(port int) message.Intent {
	proxy := onPort(intent(1, "proxy"), port)
	proxy.App, proxy.Spec.Replicas, proxy.Spec.Hooks.BeforeRollout = "proxy", spec.All, nil
	return proxy
}

// leavingAPort has an unproven instance on port 81, and a proxy that wants its old one.
func leavingAPort(t *testing.T) *rig {
	s := newSite(t, 1, 2)
	s.install(onPort(stateful(1, 1), 80))
	next := onPort(stateful(2, 1), 81)
	next.Spec.Rollout.MinHealthy, next.Spec.Rollout.Deadline = spec.Duration(20*time.Minute), spec.Duration(time.Hour)
	s.deploy(next)
	s.await("the new instance", func() bool { return len(s.instancesOf("2")) == 1 })
	s.deploy(proxyOn(80))
	s.Run(time.Minute)
	equal(t, "proxies", len(s.instances("proxy")), 1)
	return s
}

func TestARolloutKeepsItsOldPortToGoBackTo(t *testing.T) {
	t.Parallel()
	s := leavingAPort(t)
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }), nil)
	s.Run(time.Hour)
	s.expectRunning("1")
}

func TestAnOldPortIsFreeOnceTheRolloutHasSettled(t *testing.T) {
	t.Parallel()
	s := leavingAPort(t)
	s.expect(2, message.Running)
	s.Run(time.Second)
	equal(t, "proxies", len(s.instances("proxy")), 2)
}

func TestARolloutTakesNoPortFromAnAppThatHasIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(onPort(stateless(1, 1), 80))
	s.deploy(proxyOn(80))
	s.Run(time.Minute)
	proxy := s.instances("proxy")[0]
	s.install(onPort(stateless(2, 2), 81))
	equal(t, "the proxy runs on", slices.Contains(s.instances("proxy"), proxy), true)
}

func TestAHeldFailureKeepsItsOldPortForTheCrewsRevert(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(onPort(stateful(1, 1), 80))
	next := onPort(stateful(2, 1, "APP=crash"), 81)
	next.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(next)
	s.expect(2, message.Failed)
	s.deploy(proxyOn(80))
	s.Run(time.Hour)
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }), nil)
	s.Run(time.Hour)
	s.expectRunning("1")
}

func TestARevertToAPortThatIsTakenIsRefused(t *testing.T) {
	t.Parallel()
	for _, version := range []func(uint64, spec.Replicas) message.Intent{
		stateless, func(generation uint64, replicas spec.Replicas) message.Intent { return stateful(generation, replicas) },
	} {
		s := newSite(t, 1, 2)
		s.install(onPort(version(1, 1), 80))
		next := onPort(version(2, 1), 81)
		next.Keep = append(next.Keep, releaseOf("1").Short())
		s.install(next)
		s.deploy(proxyOn(80))
		s.Run(time.Minute)
		contains(t, fmt.Sprint(s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) })), "has given port 80 to proxy")
		s.Run(time.Hour)
		s.expectRunning("2")
	}
}

func TestAFailureKeepsItsCauseBesideWhatKeepsAReplicaDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(stateful(1, 1))
	s.deploy(stateful(2, 1, "HOOK=fail"))
	s.expect(2, message.Failed)
	s.assign(message.Drain, 1)
	s.assign(message.Retire, 0)
	s.Run(time.Hour)
	contains(t, s.status().Note, "replica 0 waits for a machine")
	contains(t, s.status().Note, "exit status 3")
}

func TestARevertIsTakenWhileTheOnlyMachineThatFitsIsAway(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*rig){
		"down":    func(s *rig) { s.machines[1].powerOff() },
		"drained": func(s *rig) { s.assign(message.Drain, 1) },
	} {
		s := newSite(t, 1, 3)
		for generation := range uint64(2) {
			next := stateless(generation+1, 1)
			next.Spec.Machines, next.Keep = map[string]string{"odd": "true"}, append(next.Keep, releaseOf("1").Short())
			s.install(next)
		}
		leave(s)
		s.Run(time.Minute)
		equal(t, "the revert while it is "+name, s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }), nil)
	}
}

func TestAMachineThatIsDownAndKnownNotToFitExcusesNoRevert(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	for generation := range uint64(2) {
		next := onPort(stateless(generation+1, 1), 80+int(generation))
		next.Spec.Machines, next.Keep = map[string]string{"odd": "true"}, append(next.Keep, releaseOf("1").Short())
		s.install(next)
	}
	s.deploy(proxyOn(80))
	s.Run(time.Minute)
	s.machines[2].powerOff()
	s.Run(time.Minute)
	contains(t, fmt.Sprint(s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) })), "no machine fits it")
	for _, c := range s.controllers { // which then know nothing of that machine
		c.Kill()
		c.Start()
	}
	s.Run(time.Hour)
	contains(t, fmt.Sprint(s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) })), "no machine fits it")
	s.Run(time.Hour)
	s.expectRunning("2")
}

func TestARetiredMachinesLabelsRefuseNoRevert(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.assign(message.Retire, 3)
	for generation := range uint64(2) {
		next := stateless(generation+1, 1)
		next.Spec.Machines, next.Keep = map[string]string{"odd": "true"}, append(next.Keep, releaseOf("1").Short())
		s.install(next)
	}
	s.machines[1].powerOff()
	for _, c := range s.controllers { // which then know nothing of the one that fits
		c.Kill()
		c.Start()
	}
	s.Run(time.Hour)
	equal(t, "the revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }), nil)
}

func TestARevertThatWouldStopWhatServesAndStartNothingIsRefused(t *testing.T) {
	t.Parallel()
	forget := func(s *rig) {
		s.machines[1].powerOff()
		for _, c := range s.controllers {
			c.Kill()
			c.Start()
		}
	}
	for name, leave := range map[string]func(*rig){
		"down":    func(s *rig) { s.machines[1].powerOff() },
		"drained": func(s *rig) { s.assign(message.Drain, 1) },
		"unheard": forget,
	} {
		for kind, version := range map[string]func(uint64) message.Intent{
			"service": func(generation uint64) message.Intent { return stateless(generation, 1) },
			"job":     func(generation uint64) message.Intent { return job(generation, "0 * * * *") },
		} {
			t.Run(name+" "+kind, func(t *testing.T) {
				s, first, next := newSite(t, 1, 3), version(1), version(2)
				first.Spec.Machines, next.Spec.Machines = map[string]string{"odd": "true"}, map[string]string{"odd": "false"}
				next.Keep = append(next.Keep, first.Release.Short())
				s.install(first)
				s.install(next)
				leave(s)
				s.Run(time.Hour)
				revert := func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 0, "no", done) }
				contains(t, fmt.Sprint(s.crew(revert)), "could not start")
				equal(t, "the state", s.status().State, message.Running)
				s.startAll()
				s.Run(time.Minute)
				s.assign(message.Enlist, 1)
				equal(t, "the revert once it is back", s.crew(revert), nil)
				s.expect(2, message.Failed)
			})
		}
	}
}

func TestAnInstanceWaitsForOneThatIsStoppingOnItsPort(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(onPort(stateless(1, 1), 80))
	m, old := s.machines[0], s.instances(web)[0]
	m.unkillable = true
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.deploy(proxyOn(80))
	s.Run(time.Minute)
	equal(t, "proxies beside the old instance", len(s.instances("proxy")), 0)
	m.exit(old.ID, 0, "signal: terminated")
	s.Run(5 * time.Second)
	equal(t, "proxies after it", len(s.instances("proxy")), 1)
}

func TestARolloutThatWaitsForAPortStartsOnceItIsFree(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{"removed": {App: web, Generation: 2, Remove: true}, "moved": onPort(stateless(2, 1), 81)} {
		s := newSite(t, 1, 1)
		s.install(onPort(stateless(1, 1), 80))
		s.deploy(proxyOn(80))
		s.Run(time.Hour)
		if next.Remove {
			s.send(next)
		} else {
			s.deploy(next)
		}
		s.Run(5 * time.Minute)
		equal(t, "proxies once the other app has "+name, len(s.instances("proxy")), 1)
	}
}
