package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAnInstanceThatARestartNeverReachedComesBackUnderAHeldFailure(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*rig){
		"a crash": func(s *rig) {
			for _, p := range s.instancesOf("a") {
				s.machines[p.machine].exit(p.ID, time.Second, "killed")
			}
		},
		"a power cut": func(s *rig) { s.powerCut(); s.startAll() },
	} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			next := intent(2, "b", "HOOK=slow", "APP=crash")
			next.Spec.Hooks.Timeout, next.Spec.Rollout.OnFailure = spec.Duration(time.Hour), spec.Hold
			s.deploy(next)
			s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
			s.Run(time.Hour)
			s.expect(2, message.Failed)
			equal(t, "old instances before", len(s.instancesOf("a")), 2)
			strike(s)
			s.Run(time.Hour)
			equal(t, "old instances after", len(s.instancesOf("a")), 2)
		})
	}
}
