package cluster

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/knownbug"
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

// returnToTheReleasedProgram restarts the agents, which keep their disks, on that program. One may stay as it is.
func (s *site) returnToTheReleasedProgram(but *fakeRuntime) {
	for _, m := range s.machines {
		if m != but {
			m.Kill()
			m.older = true
			m.Host.Start()
		}
	}
	s.Run(time.Minute)
}

// outsider is a machine that is no keeper, or else the first.
func (s *site) outsider() *fakeRuntime {
	site := s.leader().keeper.Site()
	return s.machines[max(0, slices.IndexFunc(s.machines, func(m *fakeRuntime) bool { return !site.Keeps(lan.Machine(m.index)) }))]
}

func TestAClusterUpgradesAgainWhenMostOfItsAgentsHaveReturnedToTheReleasedProgram(t *testing.T) {
	for machines := 3; machines <= 9; machines++ {
		for _, fault := range []string{"none", "power cut", "controller down"} {
			t.Run(fmt.Sprint(machines, fault), func(t *testing.T) {
				s := installed(t, machines)
				s.returnToTheReleasedProgram(s.outsider())
				switch fault {
				case "power cut":
					s.powerCut()
					s.startAll()
				case "controller down":
					s.leader().Kill()
				}
				s.Run(time.Minute)
				next := intent(2, "b")
				s.send(next)
				s.Run(time.Hour)
				s.upgrade(1)
				s.build(next.Release)
				s.expect(2, message.Running)
				equal(t, "whether all have upgraded", s.allUpgraded(), true)
				equal(t, "the hooks", len(s.hooks), 2)
			})
		}
	}
}

// onFirstMachine is a second generation that no other machine learns of by running it.
func onFirstMachine() message.Intent {
	next := intent(2, "b")
	next.Spec.Replicas = 1
	return next
}

// leaveToOldCopies cuts the power. All but the first machine return, upgraded, with two empty controllers.
func (s *site) leaveToOldCopies() {
	s.Run(time.Hour)
	s.powerCut()
	for _, m := range s.machines[1:] {
		m.older = false
		m.Host.Start()
	}
	for _, c := range s.controllers[:2] {
		c.Disk().Wipe()
		c.Start()
	}
}

func installedOnFirstMachine(t *testing.T) *site {
	s := newSite(t, 1, 6)
	first := intent(1, "a")
	first.Spec.Replicas = 1
	s.install(first)
	equal(t, "the app's machine", s.host(0).index, 0)
	return s
}

func (s *site) expectOneHookDespiteOldCopies() {
	s.t.Helper()
	s.deploy(onFirstMachine())
	s.leaveToOldCopies()
	s.Run(5 * time.Minute)
	s.install(onFirstMachine())
	equal(s.t, "the hooks of two generations", len(s.hooks), 2)
}

func TestNoHookRunsTwiceWhenAgentsComeBackFromTheReleasedProgramWithOldCopies(t *testing.T) {
	s := installedOnFirstMachine(t)
	s.returnToTheReleasedProgram(s.machines[0])
	s.expectOneHookDespiteOldCopies()
}

func TestNoHookRunsTwiceWhenAClusterIsRaisedOverAgentsThatKeptTheirDisks(t *testing.T) {
	s := installedOnFirstMachine(t)
	for _, c := range s.controllers {
		c.SetLevel(level.Top)
	}
	s.returnToTheReleasedProgram(s.machines[0])
	s.expectOneHookDespiteOldCopies()
}

func TestNoHookRunsTwiceAfterTheOnlyNewerAgentHasRestarted(t *testing.T) {
	s := installedOnFirstMachine(t)
	s.returnToTheReleasedProgram(s.machines[0])
	s.Run(time.Hour)
	s.machines[0].Kill()
	s.Run(time.Minute)
	s.machines[0].Host.Start()
	s.Run(time.Minute)
	s.expectOneHookDespiteOldCopies()
}

func TestTheLogDoesNotFinishAChangeOfKeepers(t *testing.T) {
	s := installed(t, 6)
	s.returnToTheReleasedProgram(nil)
	s.leader().keeper.Change(known.Roster{Controllers: []int{0, 1, 2}}, func() { t.Error("three of nine have changed the keepers") })
	s.install(intent(2, "b"))
	equal(t, "the rosters that count", len(s.leader().keeper.Site().Rosters), 2)
}

func TestKnownBugKeepersCanForgetAHookThatRanWhileEveryAgentWasOnTheReleasedProgram(t *testing.T) {
	s := installedOnFirstMachine(t)
	s.returnToTheReleasedProgram(nil)
	s.install(onFirstMachine())
	s.leaveToOldCopies()
	knownbug.Shows(t, func() error {
		forgot := func(c *controllerHost) bool { return c.established && c.keeper.App(web).Begun.Generation < 2 }
		if s.RunUntil(time.Hour, func() bool { return slices.ContainsFunc(s.controllers[:2], forgot) }) {
			return errors.New("the keepers go on, and know nothing of generation 2")
		}
		return nil
	})
}

func TestKnownBugADeployWaitsForTheAgentsThatReturnedToTheReleasedProgram(t *testing.T) {
	s := installed(t, 4)
	s.returnToTheReleasedProgram(s.machines[0])
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if status := s.status(); status.Generation < 2 {
			contains(t, status.Note, "to be upgraded from release 7496711: machine 1, machine 2, machine 3")
			return errors.New(status.Note)
		}
		return nil
	})
}

func TestAgentsLeaveTheReleasedProgramWhileAControllerIsDown(t *testing.T) {
	s := installed(t, 3)
	s.returnToTheReleasedProgram(nil)
	s.Run(time.Hour)
	s.follower().Kill()
	s.install(intent(2, "b"))
	for _, m := range s.machines {
		m.Kill()
		m.older = false
		m.Host.Start()
	}
	s.Run(time.Minute)
	s.install(intent(3, "c"))
}

func TestALeaderThatPresumedOnOlderAgentsActsOnNoOtherAppsValue(t *testing.T) {
	s := installed(t, 6)
	s.returnToTheReleasedProgram(s.machines[0])
	leader := s.leader()
	removal := known.App{Begun: known.Begun{Generation: 2, Remove: true}, Purge: 2}
	leader.keeper.Record(known.Value{Apps: map[string]known.App{web: removal}}, func() { t.Error("four of nine have recorded it") })
	s.Run(time.Minute)
	before := s.running()
	leader.Kill()
	s.report = message.Report{}
	s.Run(time.Hour)
	equal(t, "the generation that is shown", s.status().Generation, 1)
	equal(t, "what runs", s.running(), before)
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
	for machines := 1; machines <= 4; machines++ {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			wipedOntoTheReleasedProgram(t, machines, 3).expectMendedAndHeld()
		})
	}
}

func TestTheGroundDeclaresWhereTooManyKeepersAreWipedOntoTheReleasedProgram(t *testing.T) {
	for _, machines := range []int{5, 6, 9} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			s := wipedOntoTheReleasedProgram(t, machines, 3)
			s.Run(time.Hour)
			equal(t, "the instances before the answer", len(s.instances(web)), 0)
			floors := []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1}, {App: spec.SelfApp, Generation: 1, Reported: 1, Settled: 1}}
			// The first answer only ends the term of the leader that upgraded the agents.
			for range 2 {
				s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.epochRequest.Epoch + 1, Floors: floors})
				s.Run(time.Hour)
			}
			s.expectMendedAndHeld()
		})
	}
}

func TestKnownBugWipedAgentsOnTheReleasedProgramWaitForAllThreeControllers(t *testing.T) {
	s := wipedOntoTheReleasedProgram(t, 2, 2)
	upgraded := s.RunUntil(time.Hour, s.allUpgraded)
	s.controllers[2].Start()
	s.controllers[2].SetLevel(level.Top)
	s.expectMendedAndHeld()
	knownbug.Shows(t, func() error {
		if !upgraded {
			return errors.New("no agent was upgraded until the third controller had returned")
		}
		return nil
	})
}

func TestWipedAgentsOnTheReleasedProgramUpgradeAgainWhileAControllerIsDown(t *testing.T) {
	for machines := 2; machines <= 4; machines++ {
		for wiped := 1; wiped <= 2; wiped++ {
			for name, victim := range map[string]func(*site) *controllerHost{"the leader": (*site).leader, "a follower": (*site).follower} {
				t.Run(fmt.Sprint(wiped, " of ", machines, ", and ", name), func(t *testing.T) {
					s := installed(t, machines)
					s.upgrade(1)
					for _, c := range s.controllers {
						c.SetLevel(level.Top)
					}
					victim(s).Kill()
					for _, m := range s.machines[:wiped] {
						m.powerOff()
						m.wipe()
						m.older = true
						m.Host.Start()
					}
					s.install(intent(2, "b"))
					equal(t, "whether all have upgraded", s.allUpgraded(), true)
					equal(t, "the hooks", len(s.hooks), 2)
				})
			}
		}
	}
}

func TestKnownBugAgentsThatTheReleasedControllersOrderedUpgradeTogether(t *testing.T) {
	s := installed(t, 4)
	s.returnToTheReleasedProgram(nil)
	for _, m := range s.machines {
		m.unprepared = errors.New("it waits for the controllers")
	}
	upgrade := upgradeOf(1)
	upgrade.Spec.Rollout.MinHealthy, upgrade.Spec.Rollout.Deadline = spec.Duration(time.Hour), spec.Duration(48*time.Hour)
	s.deploy(upgrade)
	s.Run(time.Minute)
	// A leader on that program orders every empty slot at once, and then restarts on this one.
	leader := s.leader()
	leader.Process().Post(func() {
		a := leader.apps[spec.SelfApp]
		for _, m := range s.machines {
			leader.order(a, leader.slot(a, m.index), order.Order{Run: a.record.Version})
		}
	})
	s.Run(time.Second)
	leader.Kill()
	leader.Start()
	s.Run(time.Minute)
	for _, m := range s.machines {
		m.unprepared = nil
	}
	s.Run(10 * time.Minute)
	knownbug.Shows(t, func() error {
		if trying := len(s.instances(spec.SelfApp)); trying > 1 {
			return fmt.Errorf("%d agents try it together, with a maxUnavailable of 1", trying)
		}
		return nil
	})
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
