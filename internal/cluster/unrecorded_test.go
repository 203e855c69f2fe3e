package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAWriteThatWaitsForKeepersKeepsNoReplicaFromHealing(t *testing.T) {
	t.Parallel()
	single := func(generation uint64, release string) message.Intent {
		in := intent(generation, release)
		in.Spec.Replicas, in.Spec.Hooks.BeforeRollout = 1, nil
		return in
	}
	paused := single(2, "b")
	paused.Paused, paused.Revision = true, 1
	gated := single(2, "b")
	gated.Paused, gated.Wave.Ticket[0] = true, 1
	for name, write := range map[string]func(*rig){
		"a pause":                func(s *rig) { s.deploy(paused) },
		"a deploy behind a wave": func(s *rig) { s.deploy(gated); s.deploy(single(3, "c")) },
		"a restart": func(s *rig) {
			s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
		},
	} {
		for _, after := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, 1, 2)
				s.install(single(1, "a"))
				s.Run(time.Hour)
				for _, c := range s.controllers {
					if c != s.leader() {
						c.Kill()
						break
					}
				}
				s.host(0).powerOff()
				s.Run(after)
				write(s)
				s.Run(30 * time.Minute)
				s.expectRunning("a")
			})
		}
	}
}
