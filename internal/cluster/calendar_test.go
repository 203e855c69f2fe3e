package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// frozen is a calendar with one freeze, at times that count from now.
func (s *rig) frozen(from, until time.Duration) message.Calendar {
	now := world.Epoch.Add(s.Now())
	return message.Calendar{Version: 1, Freezes: []message.Freeze{{ID: 1, From: now.Add(from).Unix(), Until: now.Add(until).Unix()}}}
}

// secondClock has another site agree with the leader's clock.
func (s *rig) secondClock() {
	c := s.leader().Controller
	c.node = corrected{uplink: c.node}
}

func TestAFreezeOutlastsEveryControllersDiskAndEndsByItself(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(intent(1, "a"))
	s.tell(message.KindCalendar, s.frozen(0, 5*time.Hour))
	s.await("its confirmation", func() bool { return s.report.Calendar.Has(1) })
	s.powerCut()
	for _, c := range s.controllers {
		c.wipe()
	}
	s.startAll()
	s.Run(time.Hour)
	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForFreeze)
	s.host(0).powerOff()
	s.expectWaiting(2, message.ForFreeze)
	s.expectRunning("a a a")
	s.Run(time.Hour + 50*time.Minute)
	s.expectWaiting(2, message.ForFreeze) // no other site has seconded its clock
	s.expect(2, message.Running)
}

func TestAGenerationThatCouldDoNothingInTimeWaitsForTheCalendarAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first, hooked, required, breaks bool
		then, want                      string
	}{
		"an upgrade":                {hooked: true, want: "1"},
		"one with no hook":          {want: "1"},
		"a first install":           {first: true, hooked: true},
		"a first one with no hook":  {first: true},
		"one that breaks a freeze":  {hooked: true, breaks: true, want: "2"},
		"a deploy breaks it":        {hooked: true, then: "deploy", want: "3"},
		"a rollback must follow it": {hooked: true, required: true, then: "rollback", want: "3"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, next := newSite(t, 1, 1), stateful(2, 1)
			if !c.first {
				s.install(unhooked(stateful(1, 1)))
			}
			if !c.hooked {
				next = unhooked(next)
			}
			s.machines[0].powerOff()
			s.Run(time.Minute)
			next.Calendar, next.Required, next.BreaksFreeze = s.frozen(3*time.Hour, 20*time.Hour), c.required, c.breaks
			s.deploy(next)
			s.expect(2, message.RollingOut)
			s.Run(4 * time.Hour)
			s.powerCut()
			s.startAll()
			s.Run(time.Hour)
			last := next
			if c.then != "" {
				last = unhooked(stateful(3, 1))
				last.BreaksFreeze, last.Rollback = true, c.then == "rollback"
				s.deploy(last)
			}
			s.Run(time.Hour)
			s.expectRunning(c.want)
			if c.then == "" && !c.breaks {
				equal(t, "the hooks in the freeze", len(s.hooks), 0)
				contains(t, s.status().Note, "waits for the end of the freeze")
			}
			s.Run(14 * time.Hour)
			s.expect(last.Generation, message.Running)
		})
	}
}

func TestAnUpgradeInAProbationWaitsForTheCalendarAgainToo(t *testing.T) {
	t.Parallel()
	for _, next := range []message.Intent{stateful(3, 1), unhooked(stateful(3, 1))} {
		s, tried := newSite(t, 1, 1), unhooked(stateful(2, 1))
		tried.Spec.Rollout.Probation = spec.Duration(50 * time.Hour)
		s.install(unhooked(stateful(1, 1)))
		s.install(tried)
		s.machines[0].powerOff()
		s.Run(time.Minute)
		next.Calendar = s.frozen(3*time.Hour, 20*time.Hour)
		s.deploy(next)
		s.Run(4 * time.Hour)
		s.machines[0].Host.Start()
		s.Run(time.Hour)
		s.expectRunning("2")
		s.Run(16 * time.Hour)
		s.expect(3, message.Running)
	}
}

func TestLeaveToBreakAFreezeStartsNoLateDeployInAProbation(t *testing.T) {
	t.Parallel()
	for _, next := range []message.Intent{stateful(3, 1), unhooked(stateful(3, 1))} {
		s, tried := newSite(t, 1, 1), unhooked(stateful(2, 1))
		tried.Spec.Rollout.Probation = spec.Duration(50 * time.Hour)
		s.install(unhooked(stateful(1, 1)))
		s.install(tried)
		s.beginWhileOff(next)
		s.send(message.Intent{App: web, Generation: 5, Rollback: true, LastGood: true, Cancels: true, Undoes: 4, BreaksFreeze: true})
		s.expect(5, message.Running)
		s.expectRunning("2")
	}
}

// beginWhileOff has a generation begin while the only machine is off, which returns in a freeze.
func (s *rig) beginWhileOff(next message.Intent) {
	s.machines[0].powerOff()
	s.Run(time.Minute)
	next.Calendar = s.frozen(3*time.Hour, 20*time.Hour)
	s.deploy(next)
	s.Run(4 * time.Hour)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
}

func TestARollbackOrAPurgeThatCouldDoNothingInTimeWaitsForTheFreeze(t *testing.T) {
	t.Parallel()
	back := stateful(1, 1)
	back.Generation, back.Origin, back.Rollback = 3, 1, true
	for _, next := range []message.Intent{back, unhooked(back), {App: web, Generation: 3, Remove: true, Purge: true}} {
		for _, breaks := range []bool{false, true} {
			s := newSite(t, 1, 1)
			s.install(unhooked(stateful(1, 1)))
			s.install(unhooked(stateful(2, 1)))
			s.beginWhileOff(next)
			contains(t, s.status().Note, "waits for the end of the freeze")
			equal(t, "the hooks in the freeze", len(s.hooks), 0)
			equal(t, "whether the data is there", s.machines[0].data[web], true)
			last, want := next, message.Removed
			if next.Rollback {
				s.expectRunning("2")
				want = message.Running
			}
			if breaks {
				last.Generation, last.BreaksFreeze = 4, true
				s.deploy(last)
			} else {
				s.Run(16 * time.Hour)
			}
			s.expect(last.Generation, want)
			equal(t, "whether the data is there at last", s.machines[0].data[web], next.Rollback)
		}
	}
}

func TestAStagedDeployThatMayBreakAFreezeLetsNoLatePurgeIntoIt(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		s, later := newSite(t, 1, 1), unhooked(stateful(4, 1))
		s.install(unhooked(stateful(1, 1)))
		s.beginWhileOff(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
		later.BreaksFreeze, later.Paused = true, paused
		if !paused {
			later.NotBefore = s.leader().now() + 8*3600
		}
		s.deploy(later)
		s.Run(time.Hour)
		equal(t, "whether the data is there", s.machines[0].data[web], true)
	}
}

func TestFilesThatWaitedForAHoldRestartNoUserInAFreeze(t *testing.T) {
	t.Parallel()
	s, next := withModel(t, intent(1, "a")), filesOf(model, 2, "m2")
	s.holdWeb("docking")
	next.Calendar = s.frozen(3*time.Hour, 20*time.Hour)
	s.deploy(next)
	s.Run(4 * time.Hour)
	equal(t, "the generation of the files", s.statusOf(model).Generation, 2)
	s.holdWeb("")
	s.Run(time.Hour)
	equal(t, "the models in the freeze", modelsOf(s.instances(web)), "m1 m1 m1")
	contains(t, s.statusOf(model).Note, "waits for the end of the freeze")
	s.Run(17 * time.Hour)
	equal(t, "the models after it", modelsOf(s.instances(web)), "m2 m2 m2")
}

func TestFilesReachNoUserWhoseMachineReturnsInAFreeze(t *testing.T) {
	t.Parallel()
	s, next := withModel(t, stateful(1, 1)), filesOf(model, 2, "m2")
	home := s.host(0)
	home.powerOff()
	s.Run(time.Minute)
	next.Calendar = s.frozen(3*time.Hour, 20*time.Hour)
	s.deploy(next)
	s.Run(4 * time.Hour)
	home.Host.Start()
	s.Run(time.Hour)
	equal(t, "the model in the freeze", modelsOf(s.instances(web)), "m1")
	s.Run(17 * time.Hour)
	equal(t, "the model after it", modelsOf(s.instances(web)), "m2")
}

func TestAFreezeDoesNotCutAGroupOfSlowAppsInTwo(t *testing.T) {
	t.Parallel()
	outcomes := map[uint64]bool{}
	for minutes := 6; minutes < 100; minutes *= 2 {
		s := newStack(t, 1, false)
		s.secondClock()
		calendar := s.frozen(time.Duration(minutes)*time.Minute, 20*time.Hour)
		for _, m := range s.machines {
			m.lag = 10 * time.Minute
		}
		for _, member := range stack(2, "b") {
			member.Calendar = calendar
			member.Spec.Hooks.BeforeRollout, member.Spec.Rollout.Deadline = nil, spec.Duration(20*time.Minute)
			s.deploy(member)
		}
		s.Run(5 * time.Hour)
		equal(t, fmt.Sprint("the last member's generation, ", minutes, " minutes before a freeze"), s.status().Generation, s.statusOf("db").Generation)
		outcomes[s.status().Generation] = true
	}
	equal(t, "the outcomes", len(outcomes), 2)
}

func TestNothingOvertakesAFreezeAndNoReplayBringsOneBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	calendar, starts := s.frozen(0, 100*time.Hour), len(s.starts)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web, Calendar: &calendar})
	s.Run(time.Hour)
	equal(t, "the starts in the freeze", len(s.starts), starts)
	s.tell(message.KindCalendar, message.Calendar{Version: 2})
	s.await("the restart", func() bool { return s.answers[1].ID == 1 })
	next := intent(2, "b")
	next.Calendar = calendar
	s.install(next)
	next = intent(3, "c")
	next.Calendar, next.Calendar.Version = calendar, 3
	s.deploy(next)
	s.expectWaiting(3, message.ForFreeze)
}

func TestOnlyWhatShouldEndInTimeBeginsBeforeAFreeze(t *testing.T) {
	t.Parallel()
	s := newStack(t, 1, false)
	s.secondClock()
	s.tell(message.KindCalendar, s.frozen(time.Hour, 3*time.Hour))
	s.install(intent(2, "b"))
	hooks := len(s.hooks)
	for _, member := range stack(3, "c") { // each would fit by itself
		s.deploy(member)
	}
	s.Run(2*time.Hour + 50*time.Minute)
	equal(t, "the hooks", len(s.hooks), hooks)
	s.Run(20 * time.Minute)
	s.expectRunning("webc webc webc")
}

func TestBreakingAFreezeTakesARequiredGenerationAlongButNotPastTheCrew(t *testing.T) {
	t.Parallel()
	s, required, fix := newSite(t, 1, 3), intent(2, "b"), intent(3, "c")
	s.install(intent(1, "a"))
	required.Required, required.Calendar, fix.After, fix.BreaksFreeze = true, s.frozen(0, 100*time.Hour), 2, true
	s.deploy(required)
	s.expectWaiting(2, message.ForFreeze)
	CrewOf(s.leader().Controller, 0).Hold("", "docking", func(error) {})
	s.deploy(fix)
	s.expectWaiting(2, message.ForCrew)
	CrewOf(s.leader().Controller, 0).Hold("", "", func(error) {})
	s.expect(3, message.Running)
	equal(t, "the required generation", s.outcomes[2].State, message.Running)
}

func TestACancelledBreakOfAFreezeTakesNoRequiredGenerationAlong(t *testing.T) {
	t.Parallel()
	s, required, fix, cancellation := newSite(t, 1, 3), intent(2, "b"), intent(3, "c"), intent(4, "b")
	s.install(intent(1, "a"))
	required.Required, required.Calendar, fix.After, fix.BreaksFreeze = true, s.frozen(0, 100*time.Hour), 2, true
	cancellation.Rollback, cancellation.Origin, cancellation.After = true, 2, 2
	s.deploy(required)
	s.deploy(cancellation)
	s.deploy(fix)
	s.Run(time.Hour)
	s.expectWaiting(2, message.ForFreeze)
}

func TestAnAppComesBackFromALossDuringAFreeze(t *testing.T) {
	t.Parallel()
	s, good := smallSite(t, 1, 1), intent(1, "a")
	s.lostUnder(message.Floor{App: web, Generation: 1, Reported: 1, Settled: 1})
	good.Calendar = s.frozen(0, 100*time.Hour)
	s.deploy(good)
	s.await("its return", func() bool { return s.running() == "a" })
}

func TestADeployWaitsForItsWindowAndARollbackDoesNot(t *testing.T) {
	t.Parallel()
	s, next, back := newSite(t, 1, 3), intent(2, "b"), intent(3, "a")
	s.install(intent(1, "a"))
	next.Spec.Rollout.Window = spec.Window{Cron: "0 2 * * *", For: spec.Duration(time.Hour)}
	back.Spec.Rollout.Window, back.Rollback = next.Spec.Rollout.Window, true
	s.deploy(next)
	s.expectWaiting(2, message.ForWindow)
	s.expect(2, message.Running)
	equal(t, "when it ran", world.Epoch.Add(s.Now()).Format("15:04"), "02:00")
	s.Run(2 * time.Hour)
	s.install(back)
}

func TestACancellationBorrowsLeaveOnlyFromADeployThatHasYetToBegin(t *testing.T) {
	t.Parallel()
	for begun, want := range map[uint64]string{1: "b b b", 2: "b b b", 3: "c c c"} {
		s := installed(t, 3)
		for generation := uint64(2); generation <= begun; generation++ {
			s.install(intent(generation, string(rune('a'+generation-1))))
		}
		cancel := intent(4, "b")
		cancel.Calendar, cancel.Rollback, cancel.Resumes, cancel.Origin = s.frozen(0, 100*time.Hour), true, true, 2
		cancel.BreaksFreeze, cancel.LeaveLent = true, true
		s.deploy(cancel)
		s.Run(time.Hour)
		s.expectRunning(want)
		equal(t, "whether it has begun", s.status().Generation == 4, begun == 1)
	}
}

func TestAfterALossAnAppKeepsItsWindowThoughItIsDown(t *testing.T) {
	t.Parallel()
	for down, want := range map[bool]string{false: "a a a", true: ""} {
		s := installed(t, 3)
		next := unhooked(intent(2, "b"))
		next.Spec.Rollout.Window = spec.Window{Cron: "0 20 * * *", For: spec.Duration(time.Hour)}
		if down {
			s.powerCut()
		}
		for _, c := range s.controllers {
			c.wipe()
		}
		s.machines[0].wipe()
		s.startAll()
		s.answer(message.Floor{Generation: 2, Reported: 1, Settled: 1})
		s.deploy(next)
		s.Run(time.Hour)
		equal(t, "whether it has begun", s.status().Generation == 2, false)
		contains(t, want, s.running())
		if down {
			equal(t, "whether it counts as stuck", s.status().Stuck, true)
			contains(t, s.status().Note, "until its window opens, since the cluster lost its record of what ran; `rollout break-freeze`")
		}
		s.Run(20 * time.Hour)
		s.expectRunning("b b b")
	}
}
