package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const everyTenMinutes = "*/10 * * * *"

func asCanary(next message.Intent) message.Intent {
	next.Wave = message.Wave{Ticket: ticket, Tell: []contact.Node{8}}
	return next
}

func TestAScheduledJobOpensAWaveOnlyOnceARunHasSucceeded(t *testing.T) {
	t.Parallel()
	for outcome, tickets := range map[string]int{"ok": 1, "fail": 0} {
		s := newSite(t, 1, 3)
		s.install(job(1, everyTenMinutes))
		s.machines[1].powerOff()
		// The first job goes on succeeding under the second's number, until that has a machine.
		s.deploy(asCanary(onMachines(job(2, everyTenMinutes, "HOOK="+outcome), "true")))
		s.Run(time.Hour + 2*time.Minute - s.Now())
		s.machines[1].Host.Start()
		s.expect(2, message.Running)
		equal(t, "the tickets before a run, and whether it is unproven", fmt.Sprint(len(s.success.Tickets), s.status().Unproven), "0 true")
		s.Run(9 * time.Minute)
		want := fmt.Sprint(tickets, tickets == 0)
		equal(t, "the same after one", fmt.Sprint(len(s.success.Tickets), s.status().Unproven), want)
		s.restartLeader()
		s.Run(time.Hour)
		equal(t, "the same under the next leader", fmt.Sprint(len(s.success.Tickets), s.status().Unproven), want)
	}
}

func TestAScheduledJobIsTheLastGoodOneOnlyOnceARunHasSucceeded(t *testing.T) {
	t.Parallel()
	for name, third := range map[string]message.Intent{
		"a rollback":      {App: web, Generation: 3, Rollback: true, LastGood: true},
		"a failure":       job(3, "", "HOOK=fail"),
		"a stuck upgrade": onMachines(job(3, everyTenMinutes), "none"),
	} {
		for outcome, good := range map[string]string{"ok": "job-2", "fail": "job-1"} {
			t.Run(name+" after "+outcome, func(t *testing.T) {
				s := newSite(t, 1, 3)
				for _, next := range []message.Intent{job(1, everyTenMinutes), job(2, everyTenMinutes, "HOOK="+outcome), third} {
					s.deploy(next)
					s.Run(25 * time.Minute)
				}
				for range 2 {
					before := s.status().Runs
					s.Run(time.Hour)
					after := s.status().Runs
					equal(t, "the last good release", s.leader().apps[web].Record.Good.Release, releaseOf(good))
					equal(t, "whether it ran, and its failures", fmt.Sprint(after.Count > before.Count, after.Failures-before.Failures), "true 0")
					s.wipeControllers()
				}
			})
		}
	}
}

func TestAJobThatWasRolledBackFromDoesNotBecomeTheLastGoodOneAgain(t *testing.T) {
	t.Parallel()
	s, back := newSite(t, 1, 3), job(1, "0 0 1 6 *")
	s.install(back)
	s.install(job(2, everyTenMinutes))
	s.Run(time.Hour)
	back.Generation, back.Rollback, back.Origin = 3, true, 1
	s.install(back)
	s.deploy(job(4, "", "HOOK=fail"))
	s.expect(4, message.Failed)
	equal(t, "the release", s.status().Release, back.Release.Short())
}

func TestACanaryThatAilsWithdrawsItsTicket(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		strike  func(*rig)
		tickets int
	}{
		"its machines die": {func(s *rig) { s.cutPowerOf(s.instances(web)) }, 0},
		"one keeps crashing": {func(s *rig) {
			s.host(0).data[web+" is spoilt"] = true
			s.crashInstance(s.instances(web)[0])
		}, 0},
		"it is only short of a machine": {func(s *rig) { s.host(0).powerOff() }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 4)
			s.install(asCanary(onMachines(stateless(1, 2), "true")))
			equal(t, "the tickets at first", len(s.success.Tickets), 1)
			c.strike(s)
			s.Run(20 * time.Minute)
			equal(t, "the tickets", len(s.success.Tickets), c.tickets)
			delete(s.machines[1].data, web+" is spoilt")
			s.startAll()
			s.Run(20 * time.Minute)
			equal(t, "the tickets once it is well", len(s.success.Tickets), 1)
		})
	}
}

const inJune = "0 0 1 6 *"

func TestAJobThatOnlyChangesItsScheduleStaysGood(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]message.Intent{"a failure": job(4, "", "HOOK=fail"), "a stuck upgrade": onMachines(job(4, inJune), "none")} {
		t.Run(name, func(t *testing.T) {
			s, next := newSite(t, 1, 3), job(1, everyTenMinutes)
			s.install(next)
			s.Run(15 * time.Minute)
			for _, schedule := range []spec.Schedule{"0 0 1 7 *", inJune} {
				next.Generation, next.Spec.Schedule = next.Generation+1, schedule
				s.install(next)
			}
			unproven := s.status().Unproven
			s.deploy(last)
			s.Run(time.Hour)
			equal(t, "the runs, and whether it held up a wave", fmt.Sprint(len(s.runs), unproven), "1 false")
		})
	}
}

func TestAScheduleThatReturnsPastAJobThatNeverRanMakesUpForNoTime(t *testing.T) {
	t.Parallel()
	const hourly = "10 * * * *"
	for name, third := range map[string]message.Intent{
		"a deploy":   job(3, hourly),
		"a rollback": {App: web, Generation: 3, Rollback: true, LastGood: true},
		"a failure":  job(3, "", "HOOK=fail"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(job(1, hourly))
			s.Run(20 * time.Minute)
			s.install(job(2, inJune))
			s.Run(90*time.Minute - s.Now())
			s.deploy(third)
			s.Run(129*time.Minute - s.Now())
			equal(t, "the runs before its next time", len(s.runs), 1)
			s.Run(2 * time.Minute)
			equal(t, "the runs after that", len(s.runs), 2)
		})
	}
}

func TestANewGenerationMakesUpForTheFirstTimeOfItsPredecessor(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, "10 * * * *"))
	s.Run(20 * time.Minute)
	s.install(onMachines(job(2, "30 * * * *"), "true"))
	s.machines[1].powerOff()
	s.Run(20 * time.Minute)
	s.install(job(3, "30 * * * *"))
	s.Run(time.Minute)
	equal(t, "the runs", len(s.runs), 2)
}
