package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// olderNet hides an agent's keeper and its level, as release 7496711 has neither.
type olderNet struct{ lan.Net }

func (n olderNet) Handle(channel lan.Channel, handler lan.Handler) {
	if channel != lan.Keepers {
		n.Net.Handle(channel, handler)
	}
}

func (n olderNet) Send(to lan.Peer, channel lan.Channel, data []byte) {
	if news, err := order.Decode[order.FromAgent](data); err == nil && channel == lan.Agents {
		news.Level = level.First
		n.Net.Send(to, channel, order.Encode(news))
	}
}

func (r *fakeRuntime) takeUpgrade(p *program) {
	if r.older && p.App == spec.SelfApp {
		r.older = false
		r.site.After(0, r.Kill)
		r.site.After(time.Second, r.Host.Start)
	}
}

func upgradeOf(generation uint64) message.Intent {
	upgrade := intent(generation, fmt.Sprint("program ", generation))
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Replicas, upgrade.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
	return upgrade
}

func (s *site) upgrade(generation uint64) {
	s.t.Helper()
	s.deploy(upgradeOf(generation))
	s.await("the upgrade", func() bool {
		status := s.statusOf(spec.SelfApp)
		return status.Generation == generation && status.State == message.Running
	})
}

func (s *site) allUpgraded() bool {
	return !slices.ContainsFunc(s.machines, func(m *fakeRuntime) bool { return m.older })
}

func TestAClusterGoesOnWhenMostOfItsAgentsReturnToTheReleasedProgram(t *testing.T) {
	for machines := 3; machines <= 6; machines++ {
		for _, powerCut := range []bool{false, true} {
			t.Run(fmt.Sprint(machines, powerCut), func(t *testing.T) {
				s := installed(t, machines)
				if powerCut {
					s.powerCut()
				}
				for _, m := range s.machines[1:] {
					m.Kill()
					m.older = true
				}
				s.startAll()
				s.Run(time.Minute)
				equal(t, "the machines that keep", fmt.Sprint(s.leader().keeper.Site().Newest().Machines), "[0]")
				s.install(intent(2, "b"))
				s.upgrade(1)
				s.Run(time.Minute)
				equal(t, "the keepers once upgraded", len(s.leader().keeper.Site().Newest().Machines), machines)
				equal(t, "the hooks", len(s.hooks), 2)
			})
		}
	}
}

// wipedOntoTheReleasedProgram is a raised cluster with a hold. While it was off, every
// machine's disk was replaced. Only so many of its controllers have come back.
func wipedOntoTheReleasedProgram(t *testing.T, machines, controllers int) *site {
	s := installed(t, machines)
	s.upgrade(1)
	equal(t, "the hold", s.crew(func(c *Controller, done func(error)) { c.Hold(web, "an experiment", done) }), nil)
	s.powerCut()
	for _, m := range s.machines {
		m.wipe()
		m.older = true
		m.Host.Start()
	}
	for _, c := range s.controllers[:controllers] {
		c.Start()
		c.SetLevel(level.Top)
	}
	return s
}

func (s *site) expectMendedAndHeld() {
	s.t.Helper()
	s.await("every agent's upgrade", s.allUpgraded)
	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForCrew)
	equal(s.t, "the hold's end", s.crew(func(c *Controller, done func(error)) { c.Hold(web, "", done) }), nil)
	s.expect(2, message.Running)
	equal(s.t, "the hooks", len(s.hooks), 2)
}

func TestWipedAgentsOnTheReleasedProgramUpgradeAgainAfterAPowerCut(t *testing.T) {
	for _, size := range [][2]int{{1, 3}, {2, 3}, {2, 2}, {3, 3}, {4, 3}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			wipedOntoTheReleasedProgram(t, size[0], size[1]).expectMendedAndHeld()
		})
	}
}

func TestTheGroundDeclaresWhereTooManyKeepersAreWipedOntoTheReleasedProgram(t *testing.T) {
	for _, size := range [][2]int{{4, 2}, {5, 3}, {6, 3}, {6, 2}, {9, 3}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			s := wipedOntoTheReleasedProgram(t, size[0], size[1])
			s.Run(time.Hour)
			equal(t, "the instances before the answer", len(s.instances(web))+len(s.instances(spec.SelfApp)), 0)
			floors := []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1}, {App: spec.SelfApp, Generation: 1, Reported: 1, Settled: 1}}
			s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Floors: floors})
			s.expectMendedAndHeld()
		})
	}
}

func TestOlderAgentsDoNotHideThatANewerGenerationMayHaveBegun(t *testing.T) {
	s := installed(t, 2)
	first, second := s.controllers[0].Disk().Snapshot(), s.controllers[1].Disk().Snapshot()
	s.install(intent(2, "b"))
	s.powerCut()
	s.controllers[0].Disk().Restore(first)
	s.controllers[1].Disk().Restore(second)
	s.controllers[0].Start()
	s.controllers[0].SetLevel(level.Top)
	s.machines[0].older = true
	s.machines[0].Host.Start()
	s.controllers[1].Start()
	s.controllers[1].SetLevel(level.Top)
	s.Run(time.Hour)
	s.expectRunning("")
	equal(t, "whether either can record", s.controllers[0].canRecord() || s.controllers[1].canRecord(), false)
}
