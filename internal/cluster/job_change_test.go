package cluster

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAGenerationWaitsForARunWhoseAgentIsDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, "*/30 * * * *", "HOOK=slow"))
	s.await("a run", func() bool { return len(s.runs) == 1 })
	host := s.machines[slices.IndexFunc(s.machines, func(m *fakeRuntime) bool { return len(m.programs) > 0 })]
	host.Kill()
	s.Run(10 * time.Second)
	s.send(purge(2))
	s.Run(5 * time.Minute)
	equal(t, "the generation, well within the timeout", s.status().Generation, 1)
	host.Host.Start()
	s.expect(2, message.Removed)
	equal(t, "what still runs", len(host.programs), 0)
}

func TestTheCrewsRevertOfAScheduleStartsNoRun(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, "30 * * * *"))
	next := job(2, "0 23 * * *")
	next.Keep = append(next.Keep, releaseOf("job-1").Short())
	s.install(next)
	s.Run(45*time.Minute - s.Now())
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 2, "too rare", done) }), nil)
	s.Run(10 * time.Minute)
	equal(t, "the runs", len(s.runs), 0)
	s.Run(time.Hour)
	equal(t, "the runs after its next time", len(s.runs), 1)
}

func TestASilentRunKeepsItsOwnTermsThroughTheCrewsRevert(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	first, next := job(1, "30 * * * *"), job(2, everyTenMinutes, "HOOK=slow")
	first.Spec.Timeout, first.Spec.OnSilence = spec.Duration(time.Minute), spec.GiveUp
	next.Keep = append(next.Keep, releaseOf("job-1").Short())
	s.install(first)
	s.deploy(next)
	s.busyMachine().Kill()
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 2, "stuck", done) }), nil)
	s.Run(3 * time.Hour)
	equal(t, "the runs", len(s.runs), 1)
	contains(t, s.status().Note, "bring it back, or retire it")
}

func TestANewLeaderCountsASilentRunsTimeoutFromNoEarlierThanItsOwnTenure(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.Run(2 * time.Hour)
	in := job(1, everyTenMinutes, "HOOK=slow")
	in.Spec.Timeout, in.Spec.OnSilence = spec.Duration(time.Hour), spec.GiveUp
	s.deploy(in)
	m := s.busyMachine()
	m.Kill()
	s.Run(time.Minute)
	for _, c := range s.controllers { // as if only the leader had reached it for hours
		c.machines[m.index].Since = time.Second
	}
	s.leader().Kill()
	s.Run(50 * time.Minute)
	equal(t, "the runs within the timeout", len(s.runs), 1)
	s.Run(20 * time.Minute)
	equal(t, "whether another has followed", len(s.runs) > 1, true)
}
