package agent

import "time"

// solitude is how long, in wall time, an agent must have run with no controller
// in reach before it restarts anything unasked.
const solitude = 10 * time.Second

// vigil is a launch's wait to start unasked.
type vigil struct {
	// seen is when the agent was last known to be running.
	since, seen time.Duration
	rechecked   bool
}

// startAlone restarts a proven version when nobody can be asked, which only
// continues what was running. It first gives the sessions time to return: a
// machine that was frozen finds them down, however far the cluster has gone on.
func (s *slot) startAlone() {
	a, l := s.agent, s.launch
	switch v, now := l.vigil, a.loop.Elapsed(); {
	case v == nil:
		l.vigil = &vigil{since: now, seen: now}
		s.keepVigil(l)
	case now-v.since < a.wall(solitude) || !v.unbroken(a):
	case !v.rechecked:
		v.rechecked, l.files = true, s.prepare(s.Version.Release, a.runtime(s.Version.Spec.Runtime))
	default:
		s.startInstance(s.Generation)
	}
}

func (v *vigil) unbroken(a *Agent) bool {
	return a.rewired <= v.since && a.loop.Elapsed()-v.seen <= a.wall(lease)
}

// keepVigil begins the launch again if the machine freezes or a session returns.
func (s *slot) keepVigil(l *launch) {
	a := s.agent
	a.loop.After(a.wall(lease/2), func() {
		if s.launch != l {
			return
		}
		if s.changed(); l.vigil.unbroken(a) {
			l.vigil.seen = a.loop.Elapsed()
			s.keepVigil(l)
			return
		}
		l.cancel()
		s.launch = nil
	})
}
