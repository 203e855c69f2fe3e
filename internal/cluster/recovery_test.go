package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/site"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// answer gives the cluster's epoch requests the ground's declaration, until one is used.
func (s *rig) answer(floor message.Floor) {
	s.t.Helper()
	floor.App = web
	for range 3 {
		s.await("epoch request", func() bool { return s.epochRequest.Nonce != 0 })
		epoch := message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: max(s.epochRequest.Epoch, s.report.Epoch) + 1, Floors: []message.Floor{floor}, Keepers: s.report.Keepers}
		s.epochRequest = message.EpochRequest{}
		s.tell(message.KindEpoch, epoch)
		if s.RunUntil(time.Hour, func() bool { return s.report.Epoch >= epoch.Epoch }) {
			return
		}
	}
	s.t.Fatalf("no new epoch; the epoch request is %+v", s.epochRequest)
}

// wipeControllers empties all three, which must then recover with no word from the ground.
func (s *rig) wipeControllers() {
	s.t.Helper()
	passed := s.report.Epoch
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.await("a new epoch", func() bool { return s.report.Epoch > passed })
	equal(s.t, "it requested an epoch", s.epochRequest.Nonce != 0, false)
}

func TestPowerCutWithOneControllerDeadForGood(t *testing.T) {
	t.Parallel()
	for machines := 1; machines <= 7; machines++ {
		s := installed(t, machines)
		s.controllers[0].PowerOff()
		s.Run(10 * time.Minute)
		s.powerCut()
		for _, m := range s.members[1:] {
			m.Start()
		}
		s.Run(time.Minute)
		equal(t, fmt.Sprint("instances on ", machines, " machines"), len(s.instances(web)), min(machines, 3))
		s.install(intent(2, "b"))
		equal(t, "hooks, and an epoch request", fmt.Sprint(len(s.hooks), s.epochRequest.Nonce), "2 0")
	}
}

func TestLeaderInOfficeRequestsAnEpochWhenItsKeepersReturnEmpty(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	s.powerOffMachines()
	for _, m := range s.machines {
		m.wipe()
	}
	s.Run(time.Minute)
	for _, c := range s.controllers {
		c.Pause()
	}
	s.startAll()
	for _, c := range s.controllers {
		s.After(time.Second, c.Resume)
	}
	s.answer(message.Floor{Generation: 1, Settled: 1})
	s.Run(time.Hour)
	s.expectRunning("a a a")
}

func TestControllerWithAnOldRosterDoesNotDeclareOverASoundCluster(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.controllers[2].SetSplit(true)
	s.machines[3].Partition()
	s.await("epoch request", func() bool { return s.epochRequest.Nonce != 0 })
	s.machines[3].Heal()
	world.Cut(s.machines[3].Host, s.controllers[2].Host)
	s.Run(time.Hour)
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 2}}, Keepers: s.report.Keepers})
	s.Run(time.Hour)
	s.install(intent(2, "b"))
	equal(t, "the epoch, and hooks", fmt.Sprint(s.report.Epoch, len(s.hooks)), "1 2")
}

func TestReplayedAnswerDeclaresNothing(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.await("epoch request", func() bool { return s.epochRequest.Nonce != 0 })
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce + 1, Epoch: 9, Keepers: s.report.Keepers})
	s.Run(time.Hour)
	equal(t, "the epoch after a replayed answer", s.report.Epoch, 1)

	under := intent(3, "c")
	under.Spec.Hooks.OnUnknown = spec.Continue
	s.answer(message.Floor{Generation: 3, Settled: 1})
	s.deploy(intent(2, "b"))
	s.install(under)
	equal(t, "hooks at or below the floor", len(s.hooks), 1)
	s.install(intent(4, "d"))
	equal(t, "hooks above it", len(s.hooks), 2)
}

func TestAnswerToALoneEpochRequestIsNotUsedOnceTheOthersHaveGoneOn(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	lone := s.controllers[0]
	for _, m := range s.members[1:] {
		world.Cut(m.Host, lone.Host)
	}
	s.await("epoch request", func() bool { return s.epochRequest.Nonce != 0 })
	first := s.epochRequest.Nonce
	s.tell(message.KindEpoch, message.Epoch{Nonce: first, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 1, Settled: 1}}, Keepers: s.report.Keepers})
	s.install(intent(2, "b"))
	s.Run(time.Minute)

	s.powerOffMachines()
	for _, m := range s.members[1:] {
		m.wipe()
		m.Start()
		world.Mend(m.Host, lone.Host)
	}
	s.Run(time.Hour)
	s.expectRunning("")
	equal(t, "it has requested an epoch again", s.epochRequest.Nonce != first, true)
	s.answer(message.Floor{Generation: 2, Settled: 2})
	s.install(intent(2, "b"))
	equal(t, "hooks", len(s.hooks), 2)
}

func (s *rig) powerOffMachines() {
	for _, m := range s.machines {
		m.powerOff()
	}
}

func TestControllersThatLostEverythingLearnFromTheMachines(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	broken := intent(2, "b", "APP=crash")
	s.deploy(broken)
	s.expect(2, message.Failed)
	s.Run(time.Minute)
	starts := len(s.starts)
	s.wipeControllers()
	s.deploy(broken)
	s.Run(time.Hour)
	s.expect(2, message.Failed)
	equal(t, "starts", len(s.starts), starts)
	equal(t, "the release came back from the machines", s.leader().Has(releaseOf("a")), true)
	s.deploy(intent(3, "c", "APP=crash"))
	s.expect(3, message.Failed)
	s.expectRunning("a a a")
}

func TestRolloutThatFailsAfterTheLogWasLostStillTurnsBack(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	broken := intent(2, "b", "APP=sick")
	broken.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(broken)
	s.Run(time.Minute)
	s.wipeControllers()
	s.expect(2, message.Failed)
	s.expectRunning("a a a")
}

func TestOnlyReplicaRemembersWhatToTurnBackTo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	broken := intent(3, "c", "APP=sick")
	broken.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(intent(2, "b"))
	s.Run(5 * time.Second)
	s.deploy(broken)
	s.await("the trial", func() bool { return s.running() == "c" })
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 3, Settled: 1})
	s.deploy(broken)
	s.expect(3, message.Failed)
	s.expectRunning("b")
}

func TestClusterThatLostEveryDiskTurnsBackToWhatTheGroundSaw(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	for _, m := range s.members {
		m.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1, Good: new(intent(1, "a"))})
	s.deploy(intent(2, "b"))
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "the cluster lost its record")
	equal(t, "what it asks for", s.report.Damage[0].Release, releaseOf("a"))
	s.build(releaseOf("a"))
	s.Run(5 * time.Minute)
	s.expectRunning("a a a")
}

func TestRemovalOutlivesTheLog(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	for _, m := range s.machines[:3] {
		m.powerOff()
		s.Run(10 * time.Minute)
	}
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.Run(time.Hour)
	s.expectRunning("")
}

func TestForgottenRequiredGenerationWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.answer(message.Floor{Generation: 2, Settled: 1})
	required := intent(2, "b")
	required.Required = true
	s.deploy(required)
	s.expectWaiting(2, message.ForDecision)
	s.expectRunning("a")
	s.install(intent(3, "c"))
}

func TestMachineWithAnOldDiskStartsNothingOld(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	host := s.host(0)
	old := host.Disk().Snapshot()
	s.install(intent(2, "b"))
	s.Run(time.Minute)
	s.powerCut()
	host.Disk().Restore(old)
	for _, m := range s.members[1:] { // with no leader, too
		m.Start()
	}
	s.Run(time.Hour)
	s.expectRunning("b b b")
}

func TestOtherMachinesKeepAnOnlyReplicaFromGoingBack(t *testing.T) {
	t.Parallel()
	single := func(generation uint64, release string) message.Intent {
		one := intent(generation, release)
		one.Spec.Replicas = 1
		return one
	}
	for _, settled := range []bool{true, false} {
		s := newSite(t, 1, 5)
		s.install(single(1, "a"))
		s.Run(time.Minute)
		host := s.host(0)
		old := host.Disk().Snapshot()
		s.deploy(single(2, "b"))
		s.await("the new instance", func() bool { return s.running() == "b" })
		s.Run(time.Second + time.Duration(oneIf(settled))*time.Minute)
		s.powerCut()
		for _, c := range s.controllers {
			c.wipe()
		}
		host.Disk().Restore(old)
		host.put(releaseOf("a"))
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the last start's generation", s.starts[len(s.starts)-1].Generation, 2)

		s.install(single(2, "b"))
		s.Run(time.Hour)
		s.expectRunning("b")
	}
}

func TestAnyTwoDisksMayGoBackAtAnyMomentOfARollout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		s := newSite(t, seed, 3)
		s.install(intent(1, "a"))
		random := s.NewRand("faults")
		victims := random.Perm(len(s.members))[:2]
		old := []world.Snapshot{s.members[victims[0]].Disk().Snapshot(), s.members[victims[1]].Disk().Snapshot()}
		next := intent(2, "b")
		next.Spec.Hooks.OnUnknown = spec.Continue
		s.deploy(next)
		s.Run(time.Duration(random.Float64() * float64(time.Second<<random.IntN(6))))
		s.powerCut()
		for i, victim := range victims {
			if s.members[victim].Disk().Restore(old[i]); random.IntN(2) == 0 {
				s.members[victim].wipe()
			}
		}
		s.startAll()
		s.Run(time.Minute)
		s.install(next)
		s.install(intent(3, "c"))
		equal(t, fmt.Sprint("an epoch request with seed ", seed), s.epochRequest.Nonce, 0)
	}
}

func TestNothingStartsUntilANewerGenerationIsRuledOut(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	late := []*member{s.controllers[2].member, s.machines[2].member}
	s.controllers[2].PowerOff()
	s.machines[2].powerOff()
	s.install(intent(2, "b"))
	s.powerCut()
	for _, m := range late {
		m.Start()
	}
	s.Run(time.Hour)
	s.expectRunning("")
	contains(t, s.epochRequest.Report.Problems[0], "silent: controller 0, controller 1, machine 0, machine 1")
	s.startAll()
	s.Run(10 * time.Minute)
	s.expectRunning("b b b")
}

func TestCrewsOverrideGoesOnWithThoseInReach(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.leader().Override("nothing is wrong", func(err error) { contains(t, err.Error(), "nothing to override") })
	s.powerCut()
	for _, m := range s.members[1:4] {
		m.Start()
	}
	s.Run(time.Hour)
	s.expectRunning("")
	s.controllers[1].Override("the other rack burned", func(err error) { equal(t, "the refusal", err, nil) })
	s.Run(time.Minute)
	s.expectRunning("")
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.expectRunning("a")
	s.install(intent(2, "b"))
	s.expectRunning("b")
	equal(t, "what the ground is told", s.report.Override.Reason, "the other rack burned")
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Override: s.report.Override.Time})
	s.startAll()
	s.Run(2 * time.Hour)
	s.expectRunning("b b b")
	equal(t, "once it has heard", s.report.Override.Reason, "")
}

func TestRestartsNeedNoLeader(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.controllers[0].PowerOff()
	s.controllers[1].PowerOff()
	host := s.host(0)
	host.powerOff()
	host.Host.Start()
	s.Run(time.Minute)
	s.expectRunning("a a a")
}

func TestIntentThatCannotBeRecordedDoesNotStopRestarts(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	s.follower().PowerOff()
	s.Run(time.Second)
	host := s.host(0)
	for _, m := range slices.DeleteFunc(slices.Clone(s.machines), func(m *fakeRuntime) bool { return m == host })[:3] {
		m.Partition()
	}
	s.Run(time.Minute)
	s.deploy(intent(2, "b"))
	host.exit(s.instances(web)[0].ID, time.Minute, "exit status 1")
	s.Run(time.Hour)
	equal(t, "instances on the machine where one crashed", len(host.programs), 1)
	contains(t, s.status().Note, "nothing new may begin")
	for _, m := range s.machines {
		m.Heal()
	}
	s.expect(2, message.Running)
}

func TestRetiredMachineDoesNotRestartAReplicaThatHasMoved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	stateful := intent(1, "a")
	stateful.Spec.Stateful = true
	s.install(stateful)
	host := s.host(0)
	host.powerOff()
	s.ask(message.Request{ID: 1, Action: message.Retire, Machine: host.index})
	s.Run(time.Hour)
	s.controllers[0].PowerOff()
	s.controllers[1].PowerOff()
	host.Host.Start()
	s.Run(time.Hour)
	s.expectRunning("a a a")
}

func TestKeepersThatFallSilentAreReplaced(t *testing.T) {
	t.Parallel()
	s := installed(t, 20)
	s.Run(time.Hour)
	for range 4 {
		keepers := s.report.Keepers.Machines.Members()
		equal(t, "machines that are keepers", len(keepers), site.MostMachineKeepers)
		for _, index := range keepers[:3] {
			s.machines[index].powerOff()
		}
		s.Run(2 * time.Hour)
	}
	s.wipeControllers()
	s.install(intent(2, "b"))
}

func TestHoldsAndRetirementsOutliveTheLog(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	CrewOf(s.leader().Controller, 0).Hold(web, "an experiment", func(error) {})
	s.ask(message.Request{ID: 1, Action: message.Retire, Machine: 3})
	s.wipeControllers()
	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForCrew)
	equal(t, "retired", s.report.Retired.Has(3), true)
}

func TestOutcomesOutliveTheLog(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.install(intent(2, "b"))
	s.install(intent(3, "c"))
	clear(s.outcomes)
	s.wipeControllers()
	equal(t, "generation 2", s.outcomes[2].State, message.Running)
}

func TestControllersThatReviveAnOldEpochBeginANewOne(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	var old []world.Snapshot
	for _, c := range s.controllers {
		old = append(old, c.Disk().Snapshot())
	}
	s.wipeControllers()
	s.install(intent(2, "b"))
	passed := s.report.Epoch

	for index, c := range s.controllers {
		c.Kill()
		c.Disk().Restore(old[index])
	}
	s.startAll()
	s.deploy(intent(2, "b"))
	s.install(intent(3, "c"))
	s.expectRunning("c c c")
	equal(t, "the epoch is a new one", s.report.Epoch > passed, true)
	equal(t, "hooks", len(s.hooks), 3)
}

func TestControllersThatAreFoundedTwiceLearnFromTheMachines(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.install(intent(2, "b"))
	for _, c := range s.controllers {
		c.founded = false
	}
	s.wipeControllers()
	s.deploy(intent(2, "b"))
	s.install(intent(3, "c"))
	equal(t, "hooks", len(s.hooks), 3)
}

func TestWordOfACopyOfTheControllersBeginsANewEpoch(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Term: s.leader().office.Fence.Term + 3})
	s.await("a new epoch", func() bool { return s.report.Epoch > 1 })
	hooks := len(s.hooks)
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	equal(t, "the hooks before the ground has sent its floors", len(s.hooks), hooks)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.expect(2, message.Running)
	equal(t, "the hooks afterwards", len(s.hooks), hooks+1)
}

func TestMachineThatMissedARemovalRestartsNothingUnasked(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{true, false} {
		s := installed(t, 3)
		host := s.host(0)
		if host.Partition(); frozen {
			host.Pause()
		}
		s.Run(time.Minute)
		s.send(message.Intent{App: web, Generation: 2, Remove: true})
		s.expect(2, message.Removed)
		for _, c := range s.controllers {
			c.PowerOff()
		}
		// One that was frozen knows that it may have missed something. The other must ask.
		if host.Resume(); !frozen {
			host.Heal()
		}
		host.exit(s.instances(web)[0].ID, time.Second, "exit status 1")
		s.Run(time.Hour)
		s.expectRunning("")
	}
}

func TestPowerCutWhileTheFirstRosterIsMadeNeedsNoGround(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 250*time.Millisecond; after += 2 * time.Millisecond {
		s := newSite(t, uint64(after), 1)
		s.powerCut()
		for _, c := range s.controllers {
			c.wipe()
			c.founded = false
		}
		s.machines[0].wipe()
		s.report = message.Report{}
		s.startAll()
		s.Run(after)
		s.powerCut()
		for _, c := range s.controllers {
			c.founded = false // its marker is still there, unless it has been used
		}
		s.startAll()
		s.Run(time.Minute)
		s.install(intent(1, "a"))
		s.Run(time.Hour)
		equal(t, fmt.Sprint("hooks and keepers, after a cut at ", after), fmt.Sprint(len(s.hooks), s.report.Keepers.Machines.Members()), "1 [0]")
	}
}

func TestFailureReturnsToAFirstReleaseThatOnlySomeReplicasHadProven(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	first := intent(1, "a")
	first.Spec.Rollout.MinHealthy = spec.Duration(time.Minute)
	s.deploy(first)
	s.await("an instance", func() bool { return s.running() != "" })
	survivor := s.host(0)
	for _, m := range s.machines {
		if m != survivor {
			m.powerOff()
			m.wipe()
		}
	}
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.Run(time.Hour)
	s.answer(message.Floor{Generation: 2})
	broken := intent(2, "b", "APP=sick")
	broken.Spec.Hooks.OnUnknown = spec.Continue
	s.deploy(broken)
	s.expect(2, message.Failed)
	s.expectRunning("a a a")
}

func TestClusterRequestsAnEpochSoonOnlyIfNobodyIsSilent(t *testing.T) {
	t.Parallel()
	for _, silent := range []int{0, 1} {
		s := installed(t, 3)
		s.powerCut()
		for _, m := range s.members[:len(s.members)-silent] {
			m.wipe()
			m.Start()
		}
		s.Run(site.RequestEpochAfter / 2)
		equal(t, fmt.Sprint("an epoch request with ", silent, " silent"), s.epochRequest.Nonce != 0, silent == 0)
	}
}

func TestControllersThatHealWithinSecondsKeepTheirEpoch(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	for _, c := range s.controllers {
		c.Kill()
		c.Partition()
		c.Start()
	}
	s.Run(25 * time.Minute)
	for _, c := range s.controllers {
		c.Heal()
		s.Run(3 * time.Second)
	}
	s.install(intent(2, "b"))
	equal(t, "the epoch", s.report.Epoch, 1)
}

func TestOverrideWithEveryDiskEmptyRestsOnTheGroundsAnswer(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.powerCut()
	for _, m := range s.members[:4] {
		m.wipe()
		m.Start()
	}
	s.await("epoch request", func() bool { return s.epochRequest.Nonce != 0 })
	s.Run(time.Hour)
	override := func() (err error) {
		s.controllers[0].Override("the other rack burned", func(refusal error) { err = refusal })
		s.Run(time.Minute)
		return err
	}
	contains(t, fmt.Sprint(override()), "once the ground has answered")
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 1, Settled: 1}}, Keepers: s.report.Keepers})
	s.Run(time.Hour)
	equal(t, "the epoch, with too few to declare", s.report.Epoch, 1)
	equal(t, "the refusal", override(), nil)
	s.answerOverride(message.Floor{Generation: 1, Settled: 1})
	s.install(intent(1, "a"))
	s.await("an instance", func() bool { return s.running() == "a" })
	equal(t, "hooks, and what the ground is told", fmt.Sprint(len(s.hooks), " ", s.report.Override.Reason), "1 the other rack burned")
}

func TestFounderWithAFullDiskDoesNotHoldUpTheOtherTwo(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.controllers[2].wipe()
	s.controllers[1].PowerOff()
	s.controllers[0].Kill()
	s.controllers[0].Start()
	s.controllers[2].Start()
	s.Run(5 * time.Second)
	s.controllers[0].Disk().SetFull(true)
	s.Run(time.Minute)
	s.controllers[1].Start()
	s.Run(time.Minute)
	s.install(intent(2, "b"))
	s.controllers[0].Disk().SetFull(false)
	s.Run(time.Hour)
	s.controllers[1].PowerOff()
	s.install(intent(3, "c"))
}

// The third cannot join until both founders have stored that it is a member.
func TestAControllerJoinsAnEpochThoughAFoundersDiskHasFilledSince(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{true, false} {
		s := installed(t, 4)
		s.controllers[1].PowerOff()
		s.controllers[2].wipe()
		s.controllers[2].Start()
		s.await("a new epoch", func() bool { return s.report.Epoch > 1 })
		full := s.leader()
		if !leads {
			full = s.controllers[2-full.place]
		}
		full.Disk().SetFull(true)
		s.controllers[1].Start()
		s.install(intent(2, "b"))
	}
}
