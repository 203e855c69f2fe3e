package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func TestAnOverrideWithOnlyAnOldDiskStartsNothingOlder(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"the ground", "the keepers"} {
		s, old := leftBehind(t, 1)
		s.controllers[0].Disk().Restore(old)
		s.controllers[1].wipe()
		s.controllers[0].Start()
		s.controllers[1].Start()
		s.Run(time.Hour)
		s.report = message.Report{}
		equal(t, "the refusal", s.overrideAt(0), nil)
		s.restartLeader()
		s.Run(time.Hour)
		s.expectRunning("")
		contains(t, s.status().Note, "--start-anyway")
		if witness == "the ground" {
			s.answerOverride(message.Floor{Generation: 2, Reported: 2, Settled: 2})
			s.deploy(intent(2, "b"))
		} else {
			s.startAll()
		}
		s.await("generation 2, by "+witness, func() bool { return len(s.instancesOf("b")) > 0 })
	}
}

func TestAStandbyThatMissedAGenerationStartsNothingUnlessTheCrewInsists(t *testing.T) {
	t.Parallel()
	for _, away := range []func(*world.Host){(*world.Host).PowerOff, (*world.Host).Partition} {
		s := smallSite(t, 2, 2)
		first, second := s.controllers[0], s.controllers[1]
		s.Run(time.Minute)
		away(second.Host)
		s.machines[1].powerOff()
		s.install(intent(2, "b"))
		first.PowerOff()
		s.machines[0].powerOff()
		second.Heal()
		second.Start()
		s.machines[1].Host.Start()
		s.Run(time.Minute)
		second.seat.TakePlace(func(error) {})
		s.Run(time.Minute)
		equal(t, "the override", s.overrideAt(1), nil)
		s.Run(time.Hour)
		s.expectRunning("")
		contains(t, fmt.Sprint(s.overrideAt(1)), "--start-anyway")

		clear(s.settled)
		for range 2 {
			equal(t, "the crew's word", s.startAnywayAt(1), nil)
		}
		s.expectRunning("a")
		contains(t, s.report.Override.Reason, "--start-anyway")
	}
}

func TestAReplacedControllerStartsNothingBeforeItHearsItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, emptied := range []bool{false, true} {
		s := smallSite(t, 2, 2)
		stale := message.Receipt{Epoch: 1, Term: s.leader().office.Fence.Term}
		s.standbyTakesOver()
		s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
		s.install(intent(2, "b"))
		s.powerCut()
		if emptied {
			s.controllers[1].wipe()
			s.controllers[1].Start()
		}
		s.controllers[0].Start()
		s.machines[0].Host.Start()
		s.tell(message.KindReceipt, stale)
		s.Run(time.Hour)
		s.expectRunning("")
		contains(t, fmt.Sprint(s.controllers[0].problems()), "until controller 1 or the ground answers")
	}
}

func TestTheWaitForAStandbyEndsOnAnyWord(t *testing.T) {
	t.Parallel()
	for _, word := range []func(*rig){
		func(s *rig) { s.controllers[1].Start() },
		func(s *rig) {
			s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Term: s.leader().office.Fence.Term})
		},
		func(s *rig) { equal(t, "the crew's word", s.startAnywayAt(0), nil) },
		func(s *rig) { s.assign(message.Retire, 1) },
	} {
		s := smallSite(t, 2, 2)
		s.powerCut()
		s.controllers[0].Start()
		s.machines[0].Host.Start()
		s.Run(time.Hour)
		s.expectRunning("")
		word(s)
		s.Run(20 * time.Second)
		s.expectRunning("a")
		equal(t, "the problems", len(s.report.Problems), 0)
		s.install(intent(2, "b"))
	}
}

func TestASiteThatWasPutBackTakesItsHoldsFromTheIntent(t *testing.T) {
	t.Parallel()
	for _, changesSince := range []int{0, 1, 6} {
		s := installed(t, 4)
		var images []world.Snapshot
		s.powerCut()
		for _, m := range s.members {
			images = append(images, m.Disk().Snapshot())
		}
		s.startAll()
		s.Run(time.Minute)
		for _, reason := range []string{"docking", "", "docking"} {
			s.holdAll(reason)
		}
		held := intent(2, "b")
		held.Held = answerAfter(s.report).Latest().Held()
		s.powerCut()
		for i, m := range s.members {
			m.Disk().Restore(images[i])
		}
		s.report = message.Report{}
		s.startAll()
		s.Run(time.Minute)
		for change := range changesSince {
			s.assign([]message.Action{message.Drain, message.Enlist}[change%2], 3)
		}
		s.deploy(held)
		s.expectWaiting(2, message.ForCrew)
		contains(t, s.losses(), "had forgotten the crew's hold (docking)")
		s.holdAll("")
		s.send(held)
		s.expect(2, message.Running)
		s.Run(time.Hour)
		equal(t, "the hold, after a replay", s.report.Hold, "")
	}
}

func TestAMachineThatIsCutOffRestartsNothingOlder(t *testing.T) {
	t.Parallel()
	for _, s := range []*rig{installed(t, 3), installed(t, 8), smallSite(t, 1, 2)} {
		host := s.host(1)
		host.Partition()
		s.Run(time.Minute)
		s.install(intent(2, "b"))
		host.crashAll()
		s.Run(time.Hour)
		equal(t, "the instances there", len(host.programs), 0)
	}
}

func TestAMachineRestartsUnaskedOnceItCanRuleOutANewerGeneration(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 2, 3, 8} {
		s := installed(t, machines)
		host := s.host(0)
		host.Partition()
		for _, c := range s.controllers {
			c.PowerOff()
		}
		s.Run(time.Minute)
		host.crashAll()
		s.Run(time.Hour)
		equal(t, "whether it has, while cut off", len(host.programs) == 1, machines == 1)
		host.Heal()
		s.Run(time.Minute)
		equal(t, "the instances there", len(host.programs), 1)
	}
}

func TestWhatTheCrewDidOutlivesTheLog(t *testing.T) {
	t.Parallel()
	for _, s := range []*rig{installed(t, 3), smallSite(t, 2, 2)} {
		s.holdAll("an experiment")
		s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Crew: s.report.Crew[0].ID})
		s.Run(time.Minute)
		s.holdAll("docking")
		s.holdAll("")
		unheard := s.report.Crew
		if s.report = (message.Report{}); len(s.controllers) == 2 {
			s.standbyTakesOver()
		} else {
			for _, c := range s.controllers {
				c.wipe()
			}
			s.startAll()
		}
		s.Run(time.Hour)
		equal(t, "what is reported", fmt.Sprint(len(unheard), s.report.Crew), fmt.Sprint(2, unheard))
		s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Crew: unheard[1].ID})
		s.Run(time.Minute)
		s.restartLeader()
		s.Run(time.Hour)
		equal(t, "what is left once that is confirmed", len(s.report.Crew), 0)
	}
}

func TestARetiredMachinesReplicaMovesOnlyOnceItIsKnownToHaveStopped(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"the machine's", "the ground's", "the crew's"} {
		s := newSite(t, 1, 4)
		db := intent(1, "a")
		db.Spec.Stateful, db.Spec.Replicas = true, 1
		s.install(db)
		home := s.host(0)
		home.Partition()
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: home.index, MayRun: true})
		s.Run(time.Hour)
		s.assign(message.Drain, home.index)
		s.restartLeader()
		s.Run(time.Hour)
		s.expectRunning("a")
		contains(t, s.status().Note, "--switched-off")
		contains(t, s.answers[1].Problem, "--switched-off")
		switch word {
		case "the machine's":
			home.Heal()
		case "the ground's":
			home.powerOff()
			s.tell(message.KindRequest, message.Request{ID: 2, Action: message.Retire, Machine: home.index})
		default:
			home.powerOff()
			s.assign(message.Retire, home.index)
		}
		s.Run(time.Minute)
		s.expectRunning("a")
		equal(t, "whether it has moved, on "+word+" word", s.host(0) != home, true)
	}
}

func TestKeepersOfWhichTheGroundNeverHeardDoNotGoOnBesideNewOnes(t *testing.T) {
	t.Parallel()
	for _, word := range []string{"an override", "retirements"} {
		s := installed(t, 8)
		s.Run(time.Hour)
		site := s.leader().keeper.Site()
		var emptied []*member
		for _, m := range s.machines {
			if !site.Newest().Has(lan.Machine(m.index)) {
				m.powerOff()
				emptied = append(emptied, m.member)
			} else {
				m.Partition()
			}
		}
		s.controllers[2].Partition()
		for _, m := range append(emptied, s.controllers[0].member, s.controllers[1].member) {
			m.wipe()
		}
		s.startAll()
		s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
		s.Run(time.Hour)
		s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 1}}})
		s.Run(time.Hour)
		equal(t, "the epoch", s.report.Epoch, 1)
		contains(t, fmt.Sprint(s.epochRequest.Report.Problems), "silent: controller 2, machine")
		if word == "an override" {
			equal(t, "the refusal", s.overrideAt(0), nil)
		} else {
			for _, machine := range site.Newest().Machines {
				s.tell(message.KindRequest, message.Request{ID: uint64(1 + machine), Action: message.Retire, Machine: machine})
			}
			s.Run(time.Minute)
			s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 3, Floors: []message.Floor{{App: web, Generation: 1}}})
		}
		s.await("a new epoch after "+word, func() bool { return s.report.Epoch > 1 })
	}
}

func TestAnIntentThatOvertakesTheWordOfGoingBackRunsNoHookAgain(t *testing.T) {
	t.Parallel()
	for _, s := range []*rig{smallSite(t, 1, 1), installed(t, 3)} {
		var images []world.Snapshot
		for _, m := range s.members {
			images = append(images, m.Disk().Snapshot())
		}
		again := intent(2, "a", "MODE=new")
		s.install(again)
		s.powerCut()
		for i, m := range s.members {
			m.Disk().Restore(images[i])
		}
		clear(s.settled)
		s.report = message.Report{}
		s.startAll()
		s.Run(time.Hour)
		again.WentBack = s.report.Epoch
		s.deploy(again)
		s.expectWaiting(2, message.ForGround)
		s.answerOverride(message.Floor{Generation: 2, Reported: 2, Settled: 2})
		s.expect(2, message.Running)
		s.send(again)
		s.Run(time.Hour)
		equal(t, "the hooks, and the problems after a replay", fmt.Sprint(len(s.hooks), s.report.Problems), "2 []")
	}
}

// A site that is founded again from a copy of its ticket is the same as one that is put back to its first day.
func TestASiteThatIsBehindAHooksReportRunsItOnlyOnTheGroundsWord(t *testing.T) {
	t.Parallel()
	for ahead, want := range map[uint64]int{0: 1, 50: 0} {
		s, hooked := newSite(t, 1, 3), intent(1, "a")
		s.Run(time.Minute)
		hooked.Spec.Hooks.BeforeRollout, hooked.Reported = []string{"./migrate"}, [2]uint64{s.report.Epoch, s.report.Index + ahead}
		s.deploy(hooked)
		s.Run(time.Hour)
		equal(t, fmt.Sprint("the runs of the hook, if the ground's report is ahead by ", ahead), len(s.hooks), want)
	}
}

func TestAnOldCopyOfAnIntentBringsBackNoLiftedHoldAfterATakeover(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.powerCut()
	s.controllers[1].Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	s.controllers[1].seat.TakePlace(func(error) {})
	s.Run(time.Minute)
	equal(t, "the override", s.overrideAt(1), nil)
	old := intent(2, "b")
	old.Held = []message.Hold{{Reason: "docking", Seen: message.Change{Epoch: 1, Revision: 7}}}
	s.deploy(old)
	s.Run(time.Hour)
	lifted := message.Controls{Change: message.Change{Epoch: 1, Revision: 8}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: lifted})
	s.Run(time.Minute)
	s.send(old)
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "")
	s.expectRunning("b")
}

func TestAStandbyThatIsGivenUpIsNotAwaited(t *testing.T) {
	t.Parallel()
	for _, giveUp := range []func(*rig){
		func(s *rig) {
			s.controllers[1].PowerOff()
			s.listed = 1
		},
		func(s *rig) {
			for range 2 {
				s.controllers[1].Start()
				s.Run(time.Minute)
				s.controllers[1].PowerOff()
				s.Run(time.Minute)
				s.assign(message.Retire, 1)
			}
		},
	} {
		s := smallSite(t, 2, 2)
		giveUp(s)
		s.Run(time.Minute)
		s.powerCut()
		s.controllers[0].Start()
		s.machines[0].Host.Start()
		s.Run(20 * time.Second)
		s.expectRunning("a")
	}
}

func TestAControllerThatRestartsItselfDoesNotAwaitItsStandby(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 1)
	s.controllers[0].life = "one"
	s.restartLeader()
	s.Run(time.Minute)
	s.controllers[1].PowerOff()
	for _, next := range [][2]string{{"one", "a"}, {"two", ""}, {"two", ""}} {
		s.controllers[0].life = next[0]
		s.restartLeader()
		s.Run(time.Minute)
		s.machines[0].crashAll()
		s.Run(time.Hour)
		s.expectRunning(next[1])
	}
}

func TestARetiredMachineThatCanRunNoReplicaIsNotAwaited(t *testing.T) {
	t.Parallel()
	for _, wasHome := range []bool{true, false} {
		s := newSite(t, 1, 4)
		db := intent(1, "a")
		db.Spec.Stateful, db.Spec.Replicas = true, 1
		s.install(db)
		machine := s.host(0)
		if !wasHome {
			machine = s.machines[(machine.index+1)%4]
			machine.powerOff()
			s.Run(time.Hour)
		}
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, Machine: machine.index, MayRun: true})
		s.Run(time.Hour)
		duty := s.leader().keeper.Site().Controls.Duties[machine.index]
		equal(t, "whether a later leader would wait for it", duty.Action != message.Retire || duty.MayRun, false)
	}
}
