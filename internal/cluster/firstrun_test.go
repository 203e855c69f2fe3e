package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAJobsFirstRunIsMadeUpForAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for outage, want := range map[time.Duration]int{time.Hour: 0, 5 * time.Hour: 1} {
		s := newSite(t, 1, 3)
		s.deploy(job(1, "30 2 * * *"))
		s.expect(1, message.Running)
		s.Run(time.Minute)
		s.powerCut()
		s.Run(outage)
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the runs after an outage of "+outage.String(), len(s.runs), want)
	}
}

func TestAJobMakesUpForNoTimeThatPassedWhileItWasRemoved(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, "30 2 * * *"))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(5 * time.Hour)
	leader, again := s.leader(), job(3, "30 2 * * *")
	s.build(again.Release)
	s.tell(message.KindIntent, again)
	s.await("the keepers' record of its settling", func() bool { return s.machines[0].agent.Known(web).Settled.Generation == 3 })
	equal(t, "whether the log has it in progress", leader.apps[web].Record.Phase.InProgress(), true)
	leader.Kill()
	s.expect(3, message.Running)
	s.Run(time.Hour)
	equal(t, "the runs", len(s.runs), 0)
}
