package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestANewScheduleMakesUpForNoTimeFromBeforeIt(t *testing.T) {
	t.Parallel()
	for _, first := range []spec.Schedule{"10 * * * *", "50 * * * *"} { // one has run by then, and one has not
		s := newSite(t, 1, 3)
		s.deploy(job(1, first))
		s.Run(30*time.Minute - s.Now())
		before := len(s.runs)
		for generation := range uint64(2) {
			s.deploy(job(2+generation, "20 * * * *"))
			s.expect(2+generation, message.Running)
		}
		s.Run(79*time.Minute - s.Now())
		equal(t, "the runs before its first time", len(s.runs), before)
		s.Run(2 * time.Minute)
		equal(t, "the runs after that", len(s.runs), before+1)
	}
}

func TestANewGenerationMakesUpForATimeOfTheSameSchedule(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(job(1, "*/10 * * * *", "HOOK=slow"))
	s.Run(25*time.Minute - s.Now())
	s.deploy(job(2, "*/10 * * * *"))
	s.Run(39*time.Minute - s.Now())
	equal(t, "the runs", len(s.runs), 2)
}

// busyMachine waits until one runs something.
func (s *rig) busyMachine() (busy *fakeRuntime) {
	s.await("a start", func() bool {
		for _, m := range s.machines {
			if len(m.programs) > 0 {
				busy = m
			}
		}
		return busy != nil
	})
	return busy
}

func TestDrainIsAnsweredOnlyOnceAHookOrARunHasEnded(t *testing.T) {
	t.Parallel()
	stateful := job(1, "", "HOOK=slow")
	stateful.Spec.Stateful = true
	for _, in := range []message.Intent{job(1, "", "HOOK=slow"), job(1, "*/10 * * * *", "HOOK=slow"), stateful} {
		s := newSite(t, 1, 3)
		s.deploy(in)
		on := s.busyMachine()
		s.Run(10 * time.Minute)
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Drain, Machine: on.index})
		s.await("an answer", func() bool { return s.answers[1].ID != 0 })
		equal(t, "what runs there", len(on.programs), 0)
		equal(t, "the problem", s.answers[1].Problem, "")
	}
}

func TestARunOnASilentMachineIsGivenItsGracePeriodToo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	in := job(1, "*/10 * * * *", "HOOK=slow")
	in.Spec.Timeout, in.Spec.Stop.Grace = spec.Duration(time.Minute), spec.Duration(30*time.Minute)
	in.Spec.OnSilence = spec.GiveUp
	s.deploy(in)
	s.busyMachine().powerOff()
	s.Run(31 * time.Minute)
	equal(t, "the runs while the first may be stopping", len(s.runs), 1)
	s.Run(5 * time.Minute)
	equal(t, "the runs after that", len(s.runs), 2)
}

func TestANewScheduleStartsNoRunThoughTheLogLosesItsSettling(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig){
		"the leader dies": func(s *rig) { s.leader().PowerOff() },
		"the log is lost": (*rig).wipeControllers,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 5)
			s.install(job(1, "10 * * * *"))
			s.Run(30*time.Minute - s.Now())
			s.deploy(job(2, "20 * * * *"))
			s.await("the keepers' record", func() bool { return s.machines[0].agent.Known(web).Settled.Generation == 2 })
			equal(t, "what the log has as settled", s.leader().apps[web].Record.Settled, 1)
			fault(s)
			s.Run(79*time.Minute - s.Now())
			equal(t, "the runs before its first time", len(s.runs), 1)
			s.Run(2 * time.Minute)
			equal(t, "the runs after that", len(s.runs), 2)
		})
	}
}

// corrected is a node that has learned the time from others.
type corrected struct {
	uplink
	by time.Duration
}

func (c corrected) Now() time.Time     { return c.uplink.Now().Add(c.by) }
func (corrected) TimeIsSeconded() bool { return true }

func TestAJumpBetweenAWrongClockAndTheGroundsStartsNoRun(t *testing.T) {
	t.Parallel()
	for _, wrong := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		s := newSite(t, 1, 3)
		for _, c := range s.controllers {
			c.Skew(wrong)
		}
		refute := func() {
			c := s.leader().Controller
			c.node = corrected{c.node, -wrong}
			s.Run(2 * time.Hour)
		}
		refute()
		s.install(job(1, "0 12 * * *"))
		for day := range 2 { // before its first run, and after
			leader := s.leader()
			leader.Kill()
			leader.Start()
			s.Run(2 * time.Hour)
			refute()
			equal(t, "the runs after a change of leader", len(s.runs), day)
			s.Run(time.Duration(24*day+13)*time.Hour - s.Now())
			equal(t, "the runs after its time", len(s.runs), day+1)
		}
	}
}

func TestAMissedRunIsMadeUpForAfterAFastClockHasBeenSetRight(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	for _, c := range s.controllers {
		c.Skew(3 * time.Hour)
	}
	c := s.leader().Controller
	c.node = corrected{c.node, -3 * time.Hour}
	s.install(job(1, "0 12 * * *"))
	s.powerCut()
	for _, c := range s.controllers {
		c.Skew(0)
	}
	s.Run(13*time.Hour - s.Now())
	s.startAll()
	s.Run(2*time.Hour + time.Minute)
	equal(t, "the runs once the time has passed by either correction", len(s.runs), 1)
	s.Run(20 * time.Hour)
	equal(t, "the runs before its next time", len(s.runs), 1)
}

// missARun has a daily job miss its time in a power cut, over which the clocks' error changes.
func missARun(t *testing.T, before, after time.Duration) *rig {
	s := newSite(t, 1, 3)
	for _, c := range s.controllers {
		c.Skew(before)
	}
	c := s.leader().Controller
	c.node = corrected{c.node, -before}
	s.install(job(1, "0 12 * * *"))
	s.powerCut()
	for _, c := range s.controllers {
		c.Skew(after)
	}
	s.Run(13*time.Hour - s.Now())
	s.startAll()
	s.Run(time.Minute)
	return s
}

func TestAMissedRunIsMadeUpForOnceOthersAgreeOnTheTime(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for name, wrong := range map[string]struct{ before, after time.Duration }{
		"a fast clock is set right": {before: 30 * day},
		"a right clock is reset":    {after: -50 * 365 * day},
	} {
		t.Run(name, func(t *testing.T) {
			s := missARun(t, wrong.before, wrong.after)
			c := s.leader().Controller
			c.node = corrected{c.node, -wrong.after}
			s.Run(time.Hour)
			equal(t, "the runs an hour later", len(s.runs), 1)
			s.Run(35*time.Hour - s.Now())
			equal(t, "the runs before its next time", len(s.runs), 1)
			s.Run(2 * time.Hour)
			equal(t, "the runs after that", len(s.runs), 2)
		})
	}
}

func TestLimitOutOfContactAClockThatWasSetRightDelaysAMissedRun(t *testing.T) {
	s := missARun(t, 30*24*time.Hour, 0)
	s.Run(10 * time.Hour)
	knownbug.Shows(t, func() error {
		if len(s.runs) == 0 {
			return errors.New("the missed run is not made up for")
		}
		return nil
	})
}

func TestAJobMayChooseToWaitForTheMachineOfASilentRun(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig, *fakeRuntime){
		"it returns":    func(_ *rig, m *fakeRuntime) { m.Host.Start() },
		"it is retired": func(s *rig, m *fakeRuntime) { s.assign(message.Retire, m.index) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			// With no agent, nothing on this rig keeps the timeout, as if the shim were gone too.
			in := job(1, everyTenMinutes, "HOOK=slow")
			in.Spec.Timeout = spec.Duration(time.Minute)
			s.deploy(in)
			m := s.busyMachine()
			m.Kill()
			s.Run(4 * time.Minute)
			contains(t, s.status().Note, "bring it back, or retire it")
			s.Run(time.Hour)
			s.restartLeader()
			s.Run(10 * time.Minute)
			equal(t, "the runs, and whether it is stuck", fmt.Sprint(len(s.runs), s.status().Stuck), "1 true")
			contains(t, s.status().Note, "bring it back, or retire it")
			end(s, m)
			s.Run(time.Minute)
			equal(t, "the runs after that", len(s.runs), 2)
		})
	}
}

// setClocks gives every controller's clock an error, over a power cut.
func (s *rig) setClocks(by time.Duration) {
	s.skewed = true
	s.powerCut()
	for _, c := range s.controllers {
		c.Skew(by)
	}
	s.startAll()
}

func TestAClockThatGoesBackRunsNoScheduledTimeTwice(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		outage, back time.Duration
		// fresh counts the times that the clock comes to again, and that have had no run.
		fresh int
	}{
		"into the runs":     {back: 5 * time.Hour},
		"before an outage":  {outage: 8 * time.Hour, back: 25 * time.Hour, fresh: 4},
		"before the deploy": {back: 26 * time.Hour, fresh: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(job(1, "0 */2 * * *"))
			s.Run(13*time.Hour + 10*time.Minute - s.Now())
			s.powerCut()
			s.Run(test.outage)
			s.startAll()
			s.Run(11*time.Hour + 20*time.Minute)
			before := len(s.runs)
			s.setClocks(-test.back)
			s.Run(2 * time.Hour)
			contains(t, s.status().Note, "clock has gone back")
			s.restartLeader()
			s.Run(test.back - 2*time.Hour)
			equal(t, "the runs until the clock is where it was", len(s.runs)-before, test.fresh)
			s.Run(4 * time.Hour)
			equal(t, "the runs after that", len(s.runs)-before, test.fresh+2)
			equal(t, "the note", s.status().Note, "")
		})
	}
}

func TestRunsUnderAFastClockBarNothingOnceItIsRefutedOrTheScheduleChanges(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig){
		"refuted":     func(s *rig) { s.leader().Controller.node = corrected{s.leader().node, 0} },
		"rescheduled": func(s *rig) { s.install(job(2, "1 */2 * * *")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.setClocks(20 * time.Hour)
			s.Run(time.Minute)
			s.install(job(1, "0 */2 * * *"))
			s.Run(30*time.Hour + 10*time.Minute)
			s.setClocks(0)
			s.Run(time.Minute)
			end(s)
			before := len(s.runs)
			s.Run(6 * time.Hour)
			equal(t, "the runs", len(s.runs)-before, 3)
		})
	}
}
