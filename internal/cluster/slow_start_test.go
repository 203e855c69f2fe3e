package cluster

import (
	"fmt"
	"testing"
	"time"
)

// AfterStart knows nothing of a start that freezeAt holds until that is made.
func (r *fakeRuntime) AfterStart(id string, done func()) {
	if r.programs[id] != nil {
		r.Process().Post(done)
	} else {
		r.afterStart = done
	}
}

// startSlowly crashes a machine's instance, and returns once the next has its permit. That begins only when begin is called.
func startSlowly(s *rig, machine int) (begin func()) {
	host := s.host(machine)
	host.freezeAt = func(start func()) {
		host.freezeAt, begin = nil, func() {
			start()
			host.Process().Post(host.afterStart)
		}
	}
	host.crashAll()
	for begin == nil {
		s.Run(10 * time.Millisecond)
	}
	return begin
}

func TestNothingNewerBeginsBeforeAStartThatIsSlow(t *testing.T) {
	t.Parallel()
	for machine := range 3 { // one of them is given the hook
		for _, hooked := range []bool{true, false} {
			t.Run(fmt.Sprint(machine, hooked), func(t *testing.T) {
				s, next := installed(t, 4), intent(2, "b")
				if !hooked {
					next.Spec.Hooks.BeforeRollout, next.Spec.Replicas = nil, 4
				}
				begin := startSlowly(s, machine)
				s.send(next)
				s.build(next.Release)
				s.Run(15 * time.Second)
				equal(t, "the newest hook", s.hooks[len(s.hooks)-1].Generation, 1)
				equal(t, "the newest start", s.starts[len(s.starts)-1].Generation, 1)
				begin()
				s.Run(5 * time.Second)
				equal(t, "the newest generation", max(s.hooks[len(s.hooks)-1].Generation, s.starts[len(s.starts)-1].Generation), 2)
				s.Run(time.Hour)
				equal(t, "its instances", len(s.instancesOf("b")), int(next.Spec.Replicas))
			})
		}
	}
}

func TestANewLeaderWaitsForASlowStartToo(t *testing.T) {
	t.Parallel()
	s, next := installed(t, 4), intent(2, "b")
	begin := startSlowly(s, 0)
	s.leader().Kill()
	s.Run(10 * time.Second)
	s.send(next)
	s.build(next.Release)
	s.Run(10 * time.Second)
	equal(t, "the hooks", len(s.hooks), 1)
	begin()
	s.Run(5 * time.Second)
	equal(t, "the hooks", len(s.hooks), 2)
}

func TestAStartThatHangsHoldsNothingUpForLong(t *testing.T) {
	t.Parallel()
	s, next := installed(t, 4), intent(2, "b")
	startSlowly(s, 0)
	s.send(next)
	s.build(next.Release)
	s.Run(time.Minute)
	equal(t, "the hooks", len(s.hooks), 2)
}
