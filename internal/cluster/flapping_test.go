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
		"it exits":           (*rig).crashInstance,
		"it fails its check": failCheckOnce,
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
		return flappingAndTickets(s)
	}
	equal(t, "flapping and tickets soon after a relapse", restartAfter(5*time.Minute), "true 0")
	equal(t, "flapping and tickets once it has lasted", restartAfter(time.Hour), "false 1")
}

// restartAgent kills the agent of the canary's instance for two seconds. Something befalls the instance, so long after the return.
func restartAgent(s *rig, after time.Duration, befall func(*rig, *program)) {
	instance := s.instances(web)[0]
	host := s.machines[instance.machine]
	host.firstCheck = time.Second
	host.Kill()
	s.After(2*time.Second, func() { host.Host.Start() })
	s.After(2*time.Second+after, func() { befall(s, instance) })
}

func failCheckOnce(s *rig, p *program) {
	s.machines[p.machine].emit(agent.Event{ID: p.ID, Problem: "no answer"})
	s.After(5*time.Second, func() { s.machines[p.machine].emit(agent.Event{ID: p.ID, Healthy: true}) })
}

func flappingAndTickets(s *rig) string {
	return fmt.Sprint(s.status().Flapping, len(s.success.Tickets))
}

func TestARelapseCountsThoughItsAgentWasRestarting(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name    string
		after   time.Duration
		relapse func(*rig, *program)
	}{
		{"an exit while no agent runs", -time.Second, (*rig).crashInstance},
		{"an exit at the agent's start", time.Millisecond, (*rig).crashInstance},
		{"an exit before the first check", 100 * time.Millisecond, (*rig).crashInstance},
		{"an exit at the first check", time.Second, (*rig).crashInstance},
		{"an exit before the new proof", 2 * time.Second, (*rig).crashInstance},
		{"an exit after the new proof", time.Minute, (*rig).crashInstance},
		{"a first check that fails", 100 * time.Millisecond, failCheckOnce},
	} {
		s := newSite(t, 1, 3)
		s.install(asCanary(stateless(1, 1)))
		s.Run(10 * time.Minute)
		s.crashInstance(s.instances(web)[0])
		s.Run(10 * time.Minute)
		restartAgent(s, c.after, c.relapse)
		s.Run(19 * time.Minute)
		equal(t, "flapping and tickets after "+c.name, flappingAndTickets(s), "true 0")
		s.Run(10 * time.Minute)
		equal(t, "the same once it has lasted twice as long, after "+c.name, flappingAndTickets(s), "false 1")
	}
}

func TestOneRelapseIsNotCountedByTwoAgents(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(asCanary(stateless(1, 1)))
	s.Run(10 * time.Minute)
	instance := s.instances(web)[0]
	instance.healthy = false
	s.machines[instance.machine].emit(agent.Event{ID: instance.ID, Problem: "no answer"})
	s.Run(time.Second)
	restartAgent(s, -time.Second, (*rig).crashInstance)
	s.Run(5 * time.Minute)
	equal(t, "flapping and tickets", flappingAndTickets(s), "false 1")
}
