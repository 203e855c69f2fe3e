package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAReportRecallsEveryOutageAndNothingElse(t *testing.T) {
	t.Parallel()
	crashOne := func(s *rig) { s.crashInstance(s.instances(web)[0]) }
	for name, c := range map[string]struct {
		replicas spec.Replicas
		strike   func(*rig)
		outage   bool
	}{
		"a crash of the only instance": {1, crashOne, true},
		"the loss of its machine":      {1, func(s *rig) { s.host(0).powerOff() }, true},
		"a power cut":                  {3, (*rig).powerCut, true},
		"a crash beside others":        {3, crashOne, false},
		"an upgrade":                   {1, func(s *rig) { s.install(onMachines(stateless(2, 1), "true")) }, false},
		"more replicas":                {1, func(s *rig) { s.install(stateless(2, 3)) }, false},
		"a restart":                    {1, func(s *rig) { s.ask(message.Request{ID: 1, Action: message.Restart, App: web}) }, false},
		"a new leader":                 {1, (*rig).restartLeader, false},
		"the absence of every agent": {1, func(s *rig) {
			for _, m := range s.machines {
				m.Kill()
			}
		}, false},
		"a crash before a purge": {1, func(s *rig) {
			crashOne(s)
			s.Run(time.Minute)
			s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
			s.expect(2, message.Removed)
			s.install(stateless(3, 1))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(stateless(1, c.replicas))
			s.Run(10 * time.Minute)
			c.strike(s)
			s.Run(10 * time.Minute)
			s.startAll()
			s.Run(10 * time.Minute)
			equal(t, "the healthy instances", s.status().Healthy, s.status().Replicas)
			equal(t, "whether an outage is reported", s.status().LastDown != 0, c.outage)
			s.restartLeader()
			equal(t, "the same under the next leader", s.status().LastDown != 0, c.outage)
		})
	}
}

func TestTheEndOfAReportedOutageIsPostedPromptly(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	tell := func(healthy bool) {
		for _, p := range s.instances(web) {
			s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: healthy})
		}
		s.Run(90 * time.Second)
	}
	s.After(time.Second, s.leader().Kill) // the next one reports at once
	tell(false)
	equal(t, "the healthy instances at first", s.prompt.Apps[0].Healthy, 0)
	tell(true)
	equal(t, "those once they are back", s.prompt.Apps[0].Healthy, 3)
}
