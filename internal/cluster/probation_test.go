package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/logbook/scrape"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const (
	errorRate = "rate(errors_total[5m]) / rate(requests_total[5m]) > 0.02"
	// onset is how long a flawed program runs well.
	onset = 20 * time.Minute
)

// Scrape has ten requests a second. One of them fails after the onset if LATE is "errs", and during rig.outage.
func (r *fakeRuntime) Scrape(id string, _ spec.Metrics, done func(scrape.Result)) {
	result, now := scrape.Result{Problem: "GET /metrics answered 404"}, r.site.Now()
	if p := r.programs[id]; p != nil && !r.site.unmetered {
		failing := max(0, min(now, r.site.outage[1])-max(p.began, r.site.outage[0]))
		if p.Env["LATE"] == "errs" {
			failing += max(0, now-p.began-onset)
		}
		result = scrape.Result{Points: []scrape.Point{{Name: "requests_total", Value: 10 * (now - p.began).Seconds()}, {Name: "errors_total", Value: failing.Seconds()}}}
	}
	r.Process().Post(func() { done(result) })
}

func onProbation(generation uint64, release string, replicas int, settings ...string) message.Intent {
	in := asCanary(intent(generation, release, settings...))
	in.Spec.Replicas, in.Spec.Hooks.BeforeRollout = spec.Replicas(replicas), nil
	in.Spec.Metrics = spec.Metrics{HTTP: "/metrics", Keep: []string{"requests_total", "errors_total"}}
	in.Spec.Rollout.Probation, in.Spec.Rollout.FailIf = spec.Duration(time.Hour), []string{errorRate}
	return in
}

// live lets time pass, in which a program whose LATE is "leaks" exits at its onset, and one that "hangs" fails
// its check. It reports whether any later wave was let go meanwhile.
func (s *rig) live(d time.Duration) (ticketed bool) {
	for end := s.Now() + d; s.Now() < end; s.Run(10 * time.Second) {
		for _, p := range s.instances(web) {
			switch late := p.Env["LATE"]; {
			case s.Now()-p.began < onset || !p.healthy:
			case late == "leaks":
				s.machines[p.machine].exit(p.ID, 0, "it ran out of memory")
			case late == "hangs":
				p.healthy = false
				s.machines[p.machine].emit(agent.Event{ID: p.ID, Problem: "no answer"})
			}
		}
		ticketed = ticketed || len(s.success.Tickets) > 0
	}
	return ticketed
}

func (s *rig) pass(in message.Intent) {
	s.t.Helper()
	s.install(in)
	s.await("the end of probation", func() bool { return !s.status().Probation.Open() })
}

func TestALateFaultIsRevertedAndOpensNoWave(t *testing.T) {
	t.Parallel()
	for late, want := range map[string][2]string{
		"leaks": {"exited 3 times", "last words"},
		"hangs": {"not healthy for 5m0s: no answer", "last words"},
		"errs":  {errorRate + " holds", "rate(requests_total[5m]) = 10"},
	} {
		for _, replicas := range []int{1, 3} {
			t.Run(fmt.Sprint(late, replicas), func(t *testing.T) {
				s := newSite(t, 1, 3)
				s.pass(onProbation(1, "a", 2))
				s.install(onProbation(2, "b", replicas, "LATE="+late))
				equal(t, "the fallback", s.status().Probation.Fallback, 1)
				equal(t, "a wave opened", s.live(3*time.Hour), false)
				s.expectRunning("a a")
				equal(t, "the outcome", fmt.Sprint(s.outcomes[2].State, " ", s.outcomes[2].Cause, s.status().Note), "failed probation")
				contains(t, s.outcomes[2].Note, want[0])
				equal(t, "logs", len(s.logs), 1)
				for _, log := range s.logs {
					contains(t, string(log.Tail), want[1])
				}
			})
		}
	}
}

func TestOnlyRunningTimeCountsWhateverHappensToTheLeaders(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rig) (lost time.Duration){
		"nothing": func(*rig) time.Duration { return 0 },
		"a new leader": func(s *rig) time.Duration {
			leader := s.leader()
			leader.Kill()
			s.After(time.Minute, leader.Start)
			return 0
		},
		"a lost log": func(s *rig) time.Duration { s.wipeControllers(); return 0 },
		"wrong clocks": func(s *rig) time.Duration {
			for _, m := range s.members {
				m.Skew(s.Now() * 1000)
			}
			return 0
		},
		"a long power cut": func(s *rig) time.Duration {
			s.powerCut()
			s.Run(5 * time.Hour)
			s.startAll()
			return 5 * time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			replicas := 2
			if name == "a long power cut" { // two would need half an hour on end
				replicas = 1
			}
			s.install(onProbation(1, "a", replicas))
			began := s.Now()
			for range 2 {
				s.Run(20 * time.Minute)
				began += fault(s)
			}
			s.await("a report that opens waves", func() bool { return s.status().State == message.Running && !s.status().Unproven })
			if took := s.Now() - began; took < time.Hour-5*time.Second || took > 70*time.Minute {
				t.Errorf("it passed after running for %v", took)
			}
		})
	}
}

func TestExitsAreCountedOnceAcrossLeadersAndAgents(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.pass(onProbation(1, "a", 3))
	s.install(onProbation(2, "b", 3))
	for exits := range 3 {
		equal(t, "the state", s.status().State, message.Running)
		leader, host := s.leader(), s.host(exits)
		leader.Kill()
		s.crashInstance(s.instances(web)[exits])
		s.Run(time.Minute)
		host.Kill()
		host.Host.Start()
		leader.Start()
		s.Run(5 * time.Minute)
	}
	s.expectRunning("a a a")
}

func TestAnOutageOfANeededAppRevertsNothing(t *testing.T) {
	t.Parallel()
	for _, symptom := range []string{"errors", "exits", "ill health"} {
		t.Run(symptom, func(t *testing.T) {
			s := newSite(t, 1, 4)
			db, cache := intent(1, "db"), intent(1, "cache")
			db.App, db.Spec.Replicas, db.Spec.Stateful, db.Spec.Machines = "db", 1, true, map[string]string{"odd": "true"}
			cache.App, cache.Spec.Replicas, cache.Spec.Needs, cache.Spec.Machines = "cache", 1, map[string]uint64{"db": 1}, map[string]string{"odd": "false"}
			s.deploy(db)
			s.deploy(cache)
			s.pass(onProbation(1, "a", 2))
			api := onProbation(2, "b", 2)
			api.Spec.Needs, api.Spec.Machines = map[string]uint64{"cache": 1}, cache.Spec.Machines
			s.install(api)
			s.Run(onset)

			home := s.machines[s.instances("db")[0].machine]
			home.powerOff() // which the app notices before the leader does
			s.outage = [2]time.Duration{s.Now(), s.Now() + 2*time.Hour + 10*time.Second}
			for range 24 {
				for _, p := range s.instances(web) {
					if symptom == "exits" {
						s.machines[p.machine].exit(p.ID, 0, "no database")
					} else if symptom != "errors" {
						s.machines[p.machine].emit(agent.Event{ID: p.ID, Problem: "no database"})
					}
				}
				equal(t, "a wave opened", s.live(5*time.Minute), false)
			}
			contains(t, s.status().Probation.Waits, "db, which it needs, is down")
			home.Host.Start()
			for _, p := range s.instances(web) {
				s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: true})
			}
			equal(t, "a wave opened before the rest of its time", s.live(39*time.Minute), false)
			equal(t, "a wave opened in the end", s.live(30*time.Minute), true)
			s.expectRunning("b b")
		})
	}
}

func TestANeedThatIsUpExcusesNothing(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"leaks", "hangs", "errs"} {
		s := newSite(t, 1, 3)
		db, api := intent(1, "db"), onProbation(2, "b", 2, "LATE="+late)
		db.App, api.Spec.Needs = "db", map[string]uint64{"db": 1}
		s.deploy(db)
		s.pass(onProbation(1, "a", 2))
		s.install(api)
		equal(t, "a wave opened", s.live(50*time.Minute), false)
		s.expectRunning("a a")
	}
}

func TestMissingMetricsHoldTheWaveAndRevertNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.pass(onProbation(1, "a", 2))
	s.unmetered = true
	s.install(onProbation(2, "b", 2))
	equal(t, "a wave opened", s.live(3*time.Hour), false)
	s.expectRunning("b b")
	equal(t, "the ground was told at once", s.prompt.Apps[0].Probation.Blind, true)
	contains(t, s.status().Probation.Waits, "answered 404")
	s.unmetered = false
	equal(t, "a wave opened before its time", s.live(55*time.Minute), false)
	equal(t, "a wave opened in the end", s.live(10*time.Minute), true)
}

func TestANewerGenerationInheritsTheFallback(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		between spec.OnFailure
		wait    time.Duration
		next    message.Intent
		want    string
	}{
		"it fails late":             {spec.Revert, onset, onProbation(3, "c", 2, "LATE=errs"), "a a"},
		"it fails at once":          {spec.Revert, onset, intent(3, "c", "APP=crash"), "a a"},
		"it asks for the last good": {spec.Revert, onset, message.Intent{App: web, Generation: 3, Rollback: true, LastGood: true}, "a a"},
		"the one before has passed": {spec.Revert, 2 * time.Hour, intent(3, "c", "APP=crash"), "b b"},
		"the one before has hold":   {spec.Hold, onset, intent(3, "c", "APP=crash"), "b b"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.pass(onProbation(1, "a", 2))
			between := onProbation(2, "b", 2)
			between.Spec.Rollout.OnFailure = c.between
			s.install(between)
			s.Run(c.wait)
			s.deploy(c.next)
			s.Run(2 * time.Second)
			s.leader().Kill()
			s.Run(time.Hour)
			s.expectRunning(c.want)
		})
	}
}

func TestAFailureOnProbationWithNowhereToGoStopsNothing(t *testing.T) {
	t.Parallel()
	for _, onFailure := range []spec.OnFailure{spec.Revert, spec.Hold} {
		s := newSite(t, 1, 3)
		flawed := onProbation(2, "b", 2, "LATE=errs")
		if flawed.Spec.Rollout.OnFailure = onFailure; onFailure == spec.Hold {
			s.pass(onProbation(1, "a", 2))
		}
		s.install(flawed)
		before := s.instances(web)
		equal(t, "a wave opened", s.live(2*time.Hour), false)
		equal(t, "the state", s.status().State, message.Failed)
		equal(t, "the same instances run", slices.Equal(before, s.instances(web)), true)
	}
}

func TestAFallbackThatFailsAlikeIsToldOfAndStays(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(2, "z"))
	old := onProbation(3, "a", 2, "LATE=errs")
	old.Rollback, old.Origin = true, 1
	s.install(old)
	equal(t, "a rollback is on probation", s.status().Probation.Open(), false)
	s.install(onProbation(4, "b", 2, "LATE=errs"))
	s.live(3 * time.Hour)
	s.expectRunning("a a")
	contains(t, s.status().Note, "the last good release fails alike")
}

func TestARollbackLetsNoDeployOffItsProbation(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.pass(onProbation(1, "a", 2))
	s.install(onProbation(2, "b", 2, "LATE=errs"))
	s.install(onProbation(3, "c", 2))
	back := onProbation(4, "b", 2, "LATE=errs")
	back.Rollback, back.Origin = true, 2
	s.install(back)
	equal(t, "a wave opened", s.live(time.Hour), false)
	s.expectRunning("a a")
}

func TestAFailureThatRanOnIsNoFallbackWhileThereIsAnother(t *testing.T) {
	t.Parallel()
	s, good := newSite(t, 1, 2), onProbation(1, "a", 1)
	good.Spec.Machines = map[string]string{"odd": "true"}
	s.pass(good)
	assign := func(duty message.Action) {
		equal(t, "the crew's answer", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Assign(1, duty, done) }), nil)
	}
	s.install(onProbation(2, "b", 1, "LATE=errs"))
	assign(message.Drain)
	s.live(time.Hour)
	contains(t, s.outcomes[2].Note, "it runs on")
	assign(message.Enlist)
	s.deploy(intent(3, "c", "APP=crash"))
	s.Run(time.Hour)
	s.expectRunning("a")
}

func TestAProbationDelaysNoStartNorTheNextGeneration(t *testing.T) {
	t.Parallel()
	took := func(probation time.Duration) time.Duration {
		s := newSite(t, 1, 3)
		for i, release := range []string{"a", "b", "c"} {
			in := onProbation(uint64(i+1), release, 3)
			in.Spec.Rollout.Probation = spec.Duration(probation)
			s.install(in)
		}
		return s.Now()
	}
	if with, without := took(time.Hour), took(0); (with - without).Abs() > time.Second {
		t.Errorf("three deploys took %v with it, and %v without", with, without)
	}
}

func TestAnOutcomeSaysWhetherAReplacedGenerationHadPassed(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		s := newSite(t, 1, 3)
		if s.pass(onProbation(1, "a", 1)); lost {
			s.wipeControllers()
		}
		s.install(onProbation(2, "b", 1))
		s.install(onProbation(3, "c", 1))
		equal(t, "whether 1 and 2 are still on probation", fmt.Sprint(s.outcomes[1].OnProbation, s.outcomes[2].OnProbation), "false true")
	}
}

func TestARollbackServesItsProbationAgainAfterALoss(t *testing.T) {
	t.Parallel()
	s, back := smallSite(t, 1, 1), onProbation(4, "b", 1)
	back.Rollback, back.Origin = true, 2
	s.lostUnder(message.Floor{App: web, Generation: 4, Reported: 4, Settled: 4, Good: &back})
	s.install(back)
	equal(t, "whether it is on probation", s.status().Probation.Open(), true)
	s.Run(2 * time.Hour)
	equal(t, "whether it still is", s.status().Probation.Open(), false)
}

func TestRunsThatPowerCutsEndEarlyPassNoProbation(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		s, flawed := newSite(t, 1, 3), onProbation(2, "b", replicas, "LATE=leaks")
		flawed.Spec.Rollout.Probation = spec.Duration(4 * onset)
		s.pass(onProbation(1, "a", replicas))
		s.install(flawed)
		for range 12 {
			s.live(onset - 5*time.Minute)
			equal(t, "whether it is on probation", s.status().Probation.Open(), true)
			s.powerCut()
			s.startAll()
		}
		s.live(4 * onset)
		equal(t, "its state, once the power stays on", s.status().State, message.Failed)
	}
}

// passesBetweenPowerCuts reports whether a release passes, of which no instance lasts for half its probation.
func passesBetweenPowerCuts(t *testing.T, replicas int, length time.Duration, cuts int) (*rig, bool) {
	s, in := newSite(t, 1, 3), onProbation(1, "a", replicas)
	in.Spec.Rollout.Probation = spec.Duration(length)
	s.install(in)
	for range cuts {
		s.Run(length * 2 / 5)
		s.powerCut()
		s.startAll()
	}
	s.Run(length / 3)
	return s, !s.status().Probation.Open()
}

func TestPowerCutsPassNoReleaseThatThreeReplicasWouldHaveFailed(t *testing.T) {
	t.Parallel()
	s, passed := passesBetweenPowerCuts(t, 3, time.Hour, 4)
	equal(t, "whether it has passed", passed, false)
	for range 2 { // these end no instance
		s.restartLeader()
		s.Run(25 * time.Minute)
	}
	equal(t, "whether it is on probation once an instance has lasted", s.status().Probation.Open(), false)
}

func TestPowerCutsPassNoReleaseThroughALongProbation(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		replicas       int
		length, needed time.Duration
	}{{2, time.Hour, 30 * time.Minute}, {2, 4 * time.Hour, 2 * time.Hour}, {3, 5 * time.Hour, 5 * time.Hour}} {
		s, passed := passesBetweenPowerCuts(t, c.replicas, c.length, 4)
		equal(t, "whether it has passed", passed, false)
		due := s.Now() - c.length/3 + c.needed
		s.Run(due - time.Minute - s.Now())
		equal(t, "whether it is on probation just before an instance has lasted", s.status().Probation.Open(), true)
		s.Run(2 * time.Minute)
		equal(t, "whether it is after that", s.status().Probation.Open(), false)
	}
}

// A sound release at a site that never stays up leaves the same record, and must pass.
func TestEndlessPowerCutsPassAReleaseButOpenNoWave(t *testing.T) {
	t.Parallel()
	s, passed := passesBetweenPowerCuts(t, 3, 5*time.Hour, 11)
	s.powerCut()
	s.startAll()
	equal(t, "a wave opened", s.live(time.Hour), false)
	equal(t, "whether it has passed, and on brief runs", passed && s.status().Brief, true)
	s.pass(onProbation(2, "b", 3))
	equal(t, "whether the next passes so", s.status().Brief, false)
}

func TestANewLeaderGoesOnCountingARunThatIsNotYetTheLongest(t *testing.T) {
	t.Parallel()
	s, in := newSite(t, 1, 3), onProbation(1, "a", 3)
	in.Spec.Rollout.Probation = spec.Duration(4 * time.Hour)
	s.install(in)
	s.Run(3 * time.Hour)
	s.powerCut()
	s.startAll()
	due := s.Now() + 4*time.Hour + 15*time.Minute
	s.Run(2 * time.Hour)
	s.restartLeader()
	s.Run(due - s.Now())
	equal(t, "whether it is on probation", s.status().Probation.Open(), false)
}

func TestRestartsOfAgentsAddLittleToALongProbation(t *testing.T) {
	t.Parallel()
	for _, leaderToo := range []bool{false, true} {
		s, in := newSite(t, 1, 3), onProbation(1, "a", 3)
		in.Spec.Rollout.Probation = spec.Duration(4 * time.Hour)
		due := s.Now() + 4*time.Hour
		s.install(in)
		s.Run(3 * time.Hour)
		for _, m := range s.machines {
			m.Kill()
			m.Host.Start()
			s.Run(time.Minute)
		}
		if leaderToo {
			leader := s.leader()
			leader.Kill()
			s.Run(time.Minute)
			leader.Start()
		}
		s.Run(due - time.Minute - s.Now())
		equal(t, "whether it is on probation before its time", s.status().Probation.Open(), true)
		s.Run(15 * time.Minute)
		equal(t, "whether it is once its instances have lasted", s.status().Probation.Open(), false)
	}
}
