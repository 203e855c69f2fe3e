package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestTheSummaryOutlivesLeadersAndBeginsAgainWithAVersion(t *testing.T) {
	t.Parallel()
	s, first := newSite(t, 1, 3), stateless(1, 2)
	tell := func(healthy bool) {
		for _, p := range s.instances(web) {
			s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: healthy})
		}
	}
	first.Spec.Rollout.Deadline = spec.Duration(3 * time.Hour)
	s.install(first)
	for range 4 {
		s.crashInstance(s.instances(web)[0])
		s.Run(10 * time.Minute)
	}
	began := s.Now()
	tell(false)
	s.Run(30 * time.Minute)
	s.restartLeader()
	s.Run(began + 78*time.Minute - s.Now())
	tell(true)
	s.Run(10 * time.Minute)
	tell(false)
	s.Run(time.Minute)
	tell(true)
	s.Run(10 * time.Minute)
	equal(t, "the exits", s.status().Exits.Count, 4)
	equal(t, "the longest outage, in minutes", (s.status().Outage.To-s.status().Outage.From+30)/60, 78)
	s.install(intent(2, "b"))
	equal(t, "the next version's exits", s.status().Exits, message.Exits{})
}

func TestAnInstanceThatEndsWhileNoAgentRunsIsCountedOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(stateless(1, 1))
	for _, c := range s.controllers {
		c.SetLevel(level.Top)
	}
	s.Run(time.Hour)
	s.machines[0].powerOff()
	s.Run(3 * time.Minute)
	for range 2 {
		s.startAll()
		s.Run(10 * time.Minute)
		equal(t, "the exits", s.status().Exits.Count, 1)
		equal(t, "the outage, in minutes", (s.status().Outage.To-s.status().Outage.From+30)/60, 3)
		s.machines[0].Kill()
	}
}
