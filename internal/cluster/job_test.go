package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func job(generation uint64, schedule spec.Schedule, settings ...string) message.Intent {
	in := intent(generation, fmt.Sprint("job-", generation), settings...)
	in.Spec.Job, in.Spec.Schedule, in.Spec.Replicas, in.Spec.Hooks.BeforeRollout = true, schedule, 1, nil
	return in
}

// ranOnSchedule fails the test if a run overlaps another, or repeats its ten minutes.
func (s *rig) ranOnSchedule(p *program) {
	for _, m := range s.machines {
		for _, other := range m.programs {
			if other != p && other.App == p.App && other.Hook {
				s.breach("at %v two runs overlap", s.Now())
			}
		}
	}
	if n := len(s.runs); n > 0 && s.runs[n-1]/(10*time.Minute) == s.Now()/(10*time.Minute) && !s.skewed {
		s.breach("it ran at %v and again at %v", s.runs[n-1], s.Now())
	}
	s.runs = append(s.runs, s.Now())
}

func TestAJobRunsOnceForEachGenerationAndTakesAServicesPlace(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(job(2, ""))
	s.expect(2, message.Running)
	s.powerCut()
	s.startAll()
	s.Run(time.Hour)
	equal(t, "the hooks and jobs", len(s.hooks), 2)
	equal(t, "the instances", s.running(), "")
	equal(t, "the replicas", s.status().Replicas, 0)

	s.deploy(job(3, "", "HOOK=fail"))
	s.expect(3, message.Failed)
	contains(t, s.outcomes[3].Note, "the job on machine")
	equal(t, "the logs", len(s.logs), 1)
	s.deploy(intent(4, "d", "APP=sick"))
	s.expect(4, message.Failed)
	s.expectRunning("")
	equal(t, "the hooks and jobs", len(s.hooks), 4)
}

func TestAScheduledJobRunsAtEachTimeAndReportsItsFailures(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(job(1, "*/10 * * * *"))
	s.expect(1, message.Running)
	s.Run(time.Hour + 5*time.Minute - s.Now())
	equal(t, "the runs", len(s.runs), 6)
	for i, at := range s.runs {
		equal(t, "a run's time", at.Round(5*time.Second), time.Duration(i+1)*10*time.Minute)
	}
	s.deploy(job(2, "*/10 * * * *", "HOOK=fail"))
	s.await("two failures", func() bool { return s.status().Runs.Failures == 2 })
	if runs := s.status().Runs; runs.Count != 8 || !runs.Failing || runs.State != message.RunFailed || len(s.logs) != 2 {
		t.Errorf("it reports %+v, with %d logs", runs, len(s.logs))
	}
	s.deploy(job(3, "*/10 * * * *"))
	s.await("a success", func() bool { return !s.status().Runs.Failing })
	equal(t, "the failures", s.status().Runs.Failures, 2)
	s.send(purge(4))
	s.expect(4, message.Removed)
	before := len(s.runs)
	s.Run(time.Hour)
	equal(t, "the runs after a removal", len(s.runs), before)

	again := job(5, "*/10 * * * *")
	again.LastPurge = 4
	s.Run(12*time.Minute - s.Now()%(10*time.Minute))
	s.deploy(again)
	s.await("a run", func() bool { return len(s.runs) > before })
	equal(t, "how far the next run is off its schedule", s.runs[before].Round(5*time.Second)%(10*time.Minute), 0)
}

func TestRunsNeverOverlapAndOneMakesUpForThoseMissed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2, 3)
	s.deploy(job(1, "*/10 * * * *", "HOOK=slow"))
	s.Run(75*time.Minute - s.Now())
	equal(t, "the runs of 20 minutes each", len(s.runs), 4)
}

func TestARunUnderAWrongClockBarsNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 3)
	s.deploy(job(1, "*/10 * * * *"))
	s.Run(15 * time.Minute)
	s.skewed = true
	for _, by := range []time.Duration{365 * 24 * time.Hour, 0} {
		for _, c := range s.controllers {
			c.Skew(by)
		}
		before := len(s.runs)
		if s.Run(time.Hour); len(s.runs)-before < 5 || len(s.runs)-before > 7 {
			t.Errorf("with clocks out by %v, it ran %d times in an hour", by, len(s.runs)-before)
		}
	}
	equal(t, "the clock", s.leader().node.Now(), world.Epoch.Add(s.Now()))
}

func TestNoFaultMakesAScheduledJobRunTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(25) {
		s, random := newSite(t, seed, 4), rand.New(rand.NewPCG(seed, 1))
		s.deploy(job(1, "*/10 * * * *"))
		for tick := range 12 {
			// A run is claimed, ordered and permitted within a quarter of a second.
			s.Run(time.Duration(tick+1)*10*time.Minute + time.Duration(random.IntN(250))*time.Millisecond - s.Now())
			switch victim := random.IntN(len(s.members) + 2); {
			case victim < len(s.members):
				s.strike(victim, random.IntN(4), time.Duration(1+random.IntN(200))*time.Second)
			case victim == len(s.members):
				s.powerCut()
				s.After(time.Minute, s.startAll)
			default:
				for _, c := range s.controllers[:2] {
					c.wipe()
					s.After(time.Second, c.Start)
				}
			}
		}
		s.Run(3 * time.Hour)
		if runs := s.status().Runs; len(s.runs) < 20 || int(runs.Count) < len(s.runs)-1 || int(runs.Count-runs.Failures) > len(s.runs)+1 {
			t.Errorf("seed %d: it ran %d times, and reports %+v", seed, len(s.runs), runs)
		}
	}
}

func TestTwoClaimsToOneRunVoidEachOtherInAnyOrder(t *testing.T) {
	t.Parallel()
	claim := func(id uint64) known.App {
		return known.App{Run: known.Run{Number: 3, Claim: known.Claim{ID: id}, Runs: message.Runs{State: message.RunOpen}}}
	}
	a, b := claim(1), claim(2)
	equal(t, "one claim alone", a.Merge(a).May().Hook, 1)
	for _, merged := range []known.App{a.Merge(b), b.Merge(a), a.Merge(b).Merge(a), b.Merge(a.Merge(b))} {
		equal(t, "what may run", merged.May().Hook, 0)
	}
}

func TestARunThatWasClaimedBeforeAHoldWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.deploy(job(1, "*/10 * * * *"))
	s.Run(10*time.Minute - time.Second - s.Now())
	s.machines[0].Pause()
	s.Run(2 * time.Second)
	equal(t, "the run's state", s.leader().apps[web].Known.Run.Runs.State, message.RunOpen)
	hold := func(reason string) {
		CrewOf(s.leader().Controller, 0).Hold(web, reason, func(err error) { equal(t, "the hold's error", err, nil) })
		s.Run(3 * time.Second)
	}
	hold("an experiment")
	s.machines[0].Resume()
	s.Run(5 * time.Minute)
	equal(t, "the runs under the hold", len(s.runs), 0)
	hold("")
	equal(t, "the runs after it", len(s.runs), 1)
	s.Run(time.Minute)
	equal(t, "the failures", s.status().Runs.Failures, 0)
}
