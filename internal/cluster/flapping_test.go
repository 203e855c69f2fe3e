package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
)

func TestACanaryThatKeepsRelapsingHasNoTicketWhileItIsUp(t *testing.T) {
	t.Parallel()
	for name, relapse := range map[string]func(*rig, *program){
		"it exits": (*rig).crashInstance,
		"it fails its check": func(s *rig, p *program) {
			s.machines[p.machine].emit(agent.Event{ID: p.ID, Problem: "no answer"})
			s.After(5*time.Second, func() { s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: true}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(asCanary(stateless(1, 1)))
			expect := func(when string, flapping bool) {
				t.Helper()
				got := fmt.Sprint(s.status().Healthy, s.status().Flapping, len(s.success.Tickets))
				equal(t, "healthy, flapping and tickets "+when, got, fmt.Sprint(1, flapping, oneIf(!flapping)))
			}
			for range 3 {
				s.Run(2 * time.Hour)
				relapse(s, s.instances(web)[0])
				s.Run(5 * time.Minute)
				expect("after a rare relapse", false)
			}
			for range 3 {
				relapse(s, s.instances(web)[0])
				s.Run(5 * time.Minute)
				expect("after another soon", true)
			}
			s.leader().Kill()
			s.Run(2 * time.Minute)
			expect("under the next leader", true)
			s.Run(5 * time.Minute)
			expect("once it has lasted twice as long", false)
		})
	}
}

func TestAnAgentThatRestartsRemembersItsCanarysRelapses(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(asCanary(stateless(1, 1)))
	for range 3 {
		s.Run(20 * time.Minute)
		s.crashInstance(s.instances(web)[0])
	}
	restartAfter := func(wait time.Duration) string {
		s.Run(wait)
		host := s.machines[s.instances(web)[0].machine]
		host.Kill()
		host.Host.Start()
		s.Run(5 * time.Minute)
		return fmt.Sprint(s.status().Flapping, len(s.success.Tickets))
	}
	equal(t, "flapping and tickets soon after a relapse", restartAfter(5*time.Minute), "true 0")
	equal(t, "flapping and tickets once it has lasted", restartAfter(time.Hour), "false 1")
}

func TestAnExitCountsAsARelapseThoughItsAgentWasRestarting(t *testing.T) {
	t.Parallel()
	for _, exitsAfter := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, time.Minute} {
		s := newSite(t, 1, 3)
		s.install(asCanary(stateless(1, 1)))
		s.Run(10 * time.Minute)
		s.crashInstance(s.instances(web)[0])
		s.Run(10 * time.Minute)
		instance := s.instances(web)[0]
		host := s.machines[instance.machine]
		host.Kill()
		s.After(2*time.Second, func() { host.Host.Start() })
		s.After(2*time.Second+exitsAfter, func() { s.crashInstance(instance) })
		s.Run(8 * time.Minute)
		equal(t, fmt.Sprint("flapping and tickets with an exit at ", exitsAfter), fmt.Sprint(s.status().Flapping, len(s.success.Tickets)), "true 0")
	}
}
