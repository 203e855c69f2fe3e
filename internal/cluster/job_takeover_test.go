package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// takeOverUnder has the second computer take over an hour from now, under a wrong clock that is then set right.
func (s *rig) takeOverUnder(skew time.Duration) {
	s.controllers[1].Skew(skew)
	s.standbyTakesOver()
	s.controllers[1].Skew(0)
	c := s.leader().Controller
	c.node = corrected{c.node, 0}
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
}

func TestAJobKeepsItsScheduleAfterATakeoverUnderAFastClock(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{100 * time.Minute, 150 * time.Minute} {
		s := newSiteWith(t, 1, 2, 2-lan.Replicas)
		s.install(job(1, "*/10 * * * *"))
		s.takeOverUnder(skew)
		before := len(s.runs)
		s.Run(4 * time.Hour)
		equal(t, "the runs in four hours, after a skew of "+skew.String(), len(s.runs)-before, 24)
	}
}

func siteWhoseStandbyMissedARun(t *testing.T) *rig {
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "0 2 * * *"))
	s.Run(time.Hour)
	s.controllers[1].Kill()
	s.Run(150*time.Minute - s.Now())
	equal(t, "the runs while the second computer is off", len(s.runs), 1)
	return s
}

func TestATakeoverUnderASlowClockRepeatsNoRun(t *testing.T) {
	t.Parallel()
	s := siteWhoseStandbyMissedARun(t)
	s.takeOverUnder(-2 * time.Hour)
	s.Run(12 * time.Hour)
	equal(t, "the runs on that day", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs on the next", len(s.runs), 2)
}

func restartedAfterASlowTakeover(t *testing.T, groundHeard bool) *rig {
	s := siteWhoseStandbyMissedARun(t)
	second, reported := s.controllers[1], s.status().Runs.Last*int64(oneIf(groundHeard))
	second.Skew(-2 * time.Hour)
	s.standbyTakesOver()
	second.Kill()
	second.Skew(0)
	second.Start()
	s.Run(10 * time.Minute)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1, Attended: reported})
	s.Run(12 * time.Hour)
	return s
}

func TestARestartAfterATakeoverUnderASlowClockRepeatsNoReportedRun(t *testing.T) {
	t.Parallel()
	s := restartedAfterASlowTakeover(t, true)
	equal(t, "the runs on that day", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs on the next", len(s.runs), 2)
}

func TestARestartAfterATakeoverUnderASlowClockRepeatsNoUnreportedRun(t *testing.T) {
	t.Parallel()
	s := restartedAfterASlowTakeover(t, false)
	equal(t, "the runs on that day", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs on the next", len(s.runs), 2)
}

func TestTheTimeOfTheGroundsAnswerBoundsTheRunsThatMayHaveBeenMade(t *testing.T) {
	t.Parallel()
	s := siteWhoseStandbyMissedARun(t)
	second, ground := s.controllers[1], s.controllers[0].now()
	began := s.Now()
	second.Skew(-3 * time.Hour)
	s.standbyTakesOver()
	ground += int64((s.Now() - began).Seconds())
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Time: ground})
	s.Run(time.Minute)
	second.Kill()
	second.Skew(0)
	second.Start()
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Term: s.leader().office.Fence.Term})
	s.Run(12 * time.Hour)
	equal(t, "the runs on that day", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs on the next", len(s.runs), 2)
}

func TestARunThatFellDueWhileEveryDiskWasLostIsNamed(t *testing.T) {
	t.Parallel()
	for _, missed := range []bool{false, true} {
		s, daily := newSite(t, 1, 3), job(1, "0 9 * * *")
		s.install(daily)
		attended := s.leader().now()
		if s.powerCut(); missed {
			s.Run(10 * time.Hour)
		}
		for _, m := range s.members {
			m.wipe()
		}
		s.startAll()
		s.answer(message.Floor{Generation: 1, Reported: 1, Settled: 1, Attended: attended})
		s.install(daily)
		s.Run(time.Hour)
		runs := s.status().Runs
		equal(t, "that a run is called unknown", runs.State == message.RunUnknown && runs.Failures == 1, missed)
		equal(t, "the runs", len(s.runs), 0)
		s.Run(24 * time.Hour)
		equal(t, "the runs a day later", len(s.runs), 1)
	}
}

func TestNoRunStartsBesideOneOfWhichTheSiteHasLostItsRecord(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig, *fakeRuntime){
		"it returns":    func(_ *rig, m *fakeRuntime) { m.Host.Start() },
		"it is retired": func(s *rig, m *fakeRuntime) { s.assign(message.Retire, m.index) },
	} {
		s, in := newSite(t, 1, 3), job(1, everyTenMinutes, "HOOK=slow")
		in.Spec.Timeout = spec.Duration(time.Minute)
		s.deploy(in)
		m := s.busyMachine()
		m.Kill()
		for _, other := range s.members {
			if other.Host != m.Host {
				other.wipe()
				other.Start()
			}
		}
		s.answer(message.Floor{Generation: 1, Reported: 1, Settled: 1})
		s.deploy(in)
		s.Run(time.Hour)
		equal(t, "the runs, and whether it is stuck", fmt.Sprint(len(s.runs), s.status().Stuck), "1 true")
		contains(t, s.status().Note, "has lost its record, and machine")
		end(s, m)
		s.Run(11 * time.Minute)
		equal(t, "that it runs again once "+name, len(s.runs) > 1, true)
	}
}

func TestAJobRunsAtItsTimeOnceAFastClockIsShownWrong(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, "0 9 * * *"))
	for _, skew := range []time.Duration{8 * time.Hour, 0} {
		for _, c := range s.controllers {
			c.Skew(skew)
		}
		s.Run(90 * time.Minute)
	}
	equal(t, "the early runs", len(s.runs), 1)
	c := s.leader().Controller
	c.node = corrected{c.node, 0}
	s.Run(8*time.Hour + 55*time.Minute - s.Now())
	equal(t, "the runs before its time", len(s.runs), 1)
	s.Run(12 * time.Hour)
	equal(t, "the runs after it", len(s.runs), 2)
}

func TestAMissedRunIsMadeUpLongAfterATakeoverUnderAFastClock(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "0 9 * * *"))
	s.takeOverUnder(30 * 24 * time.Hour)
	s.assign(message.Retire, 0)
	s.Run(32*time.Hour - s.Now())
	before := len(s.runs)
	s.powerCut()
	s.Run(2 * time.Hour)
	s.controllers[1].Start()
	s.Run(time.Second)
	c := s.controllers[1].Controller
	c.node = corrected{c.node, 0}
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "the runs that were made up", len(s.runs)-before, 1)
}

func TestARestartJustAfterATakeoverSkipsNoRun(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "0 3 * * *"))
	second := s.controllers[1]
	s.Run(time.Minute)
	s.powerCut()
	second.Start()
	s.machines[1].Host.Start()
	s.Run(177*time.Minute - s.Now())
	second.seat.TakePlace(func(error) {})
	s.Run(time.Minute)
	equal(t, "the override", s.startAnywayAt(1), nil)
	second.Kill()
	s.Run(181*time.Minute - s.Now())
	second.Start()
	s.Run(10 * time.Minute)
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.Run(time.Hour)
	equal(t, "the runs", len(s.runs), 1)
}

func TestEachTimeHasOneRunAfterATakeoverUnderAClockThatWasALittleFast(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{15 * time.Minute, 30 * time.Minute, 50 * time.Minute} {
		s := newSiteWith(t, 1, 2, 2-lan.Replicas)
		s.install(job(1, "*/10 * * * *"))
		s.takeOverUnder(skew)
		equal(t, "the runs under the fast clock", len(s.runs), 1)
		s.Run(4 * time.Hour)
		equal(t, "with those of the next four hours, after a skew of "+skew.String(), len(s.runs), 24)
	}
}

// No other clock seconds this site's, as behind gateways.
func TestTheGroundsAnswerShowsThatATakeoverWasDatedTooLate(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "*/10 * * * *"))
	second := s.controllers[1]
	s.powerCut()
	second.Skew(50 * time.Minute)
	second.Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	second.seat.TakePlace(func(error) {})
	s.Run(time.Minute)
	equal(t, "the override", s.overrideAt(1), nil)
	second.Skew(0)
	s.Run(time.Minute)
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Time: second.now()})
	s.Run(time.Minute)
	before := len(s.runs)
	s.Run(4 * time.Hour)
	equal(t, "the runs in four hours", len(s.runs)-before, 24)
}
