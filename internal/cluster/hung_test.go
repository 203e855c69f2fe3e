package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestARolloutNamesAHungMachineThatItCannotPassOver(t *testing.T) {
	t.Parallel()
	for name, pin := range map[string]func(*spec.App){
		"on every machine": func(app *spec.App) { app.Replicas = spec.All },
		"stateful":         func(app *spec.App) { app.Stateful = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 4)
			first, second := intent(1, "a"), intent(2, "b")
			pin(&first.Spec)
			pin(&second.Spec)
			s.install(first)
			hung := s.host(2)
			hung.hung = true
			s.deploy(second)
			s.Run(20 * time.Minute)
			equal(t, "the note while it may only be slow", s.status().Note, "")
			s.Run(75 * time.Minute)
			contains(t, s.status().Note, fmt.Sprintf("machine %d has not got the release ready", hung.index))
			equal(t, "stuck", s.status().Stuck, true)
			way := message.Request{ID: 1, Action: message.Drain, Machine: hung.index}
			if second.Spec.Stateful {
				way.Action = message.Retire
			}
			s.ask(way)
			s.expect(2, message.Running)
		})
	}
}

func TestARolloutThatHasPassedOverAHungMachineIsNotStuck(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.host(0).hung = true
	slow := intent(2, "b")
	slow.Spec.Rollout.MinHealthy, slow.Spec.Rollout.Deadline = spec.Duration(3*time.Hour), spec.Duration(4*time.Hour)
	s.deploy(slow)
	for range 8 {
		s.Run(time.Hour)
		equal(t, "the note", s.status().Note, "")
	}
}
