package cluster

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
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
