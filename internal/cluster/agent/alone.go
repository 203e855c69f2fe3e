package agent

import (
	"slices"
	"time"

	"lodestar/internal/protocol/message"
)

// aloneAfter is how long, in wall time, an agent must have run with no controller
// in reach before it restarts anything unasked.
const aloneAfter = 10 * time.Second

// unasked is a launch's wait to start unasked.
type unasked struct {
	since time.Duration
	// asked is set once the other machines have been asked, and heard once enough of them have answered.
	asked, heard bool
}

// unbroken reports whether the agent has run without a break since a leader last
// spoke to it. One that was frozen or restarted may have missed any amount.
func (a *Agent) unbroken() bool { return a.heardLeader && a.config.Freezes() == a.freezes }

// mayStartAlone reports whether a start would only continue what was running, on a
// machine that can ask nobody and knows of nothing newer. What runs outside goes on
// by itself, and a start would undo whatever another machine has done there since.
func (s *slot) mayStartAlone() bool {
	a := s.agent
	if _, outside := as[Withdrawer](a.runtime(s.Version.Spec.Runtime)); outside || a.config.AskMachines == nil && a.machines() != 1 {
		return false
	}
	value := a.keeper.App(s.app).Merge(s.heardOf)
	may := value.May()
	passed := max(value.Begun.Generation, value.Floor.Generation) >= s.Generation && !may.Allows(s.Version.ID) && !may.Leaves(s.Version)
	homes := value.Homes.Machines
	retired := a.keeper.Site().Controls.Duties[a.config.Machine].Action == message.Retire
	moved := s.Version.Spec.Stateful && (retired || len(homes) > 0 && !slices.Contains(homes, a.config.Machine))
	return s.trial.proved && !a.Connected() && a.unbroken() && !new(s.status()).Displaced() && !passed && !moved
}

// startAlone first gives the sessions time to return. Then it must rule out that it is only cut off, while a newer generation
// has begun elsewhere. A cluster's only machine can. Any other asks its neighbours, again and again
// until enough have answered. Last, it checks the files again.
func (s *slot) startAlone() {
	a, l := s.agent, s.launch
	switch v, now := l.unasked, a.loop.Elapsed(); {
	case v == nil || v.since < a.rewired:
		l.unasked = &unasked{since: now}
		a.loop.After(a.wall(aloneAfter), s.changed)
	case now-v.since < a.wall(aloneAfter):
	case !v.asked && a.machines() != 1:
		v.asked = true
		s.askNeighbours(func(enough bool) {
			v.heard = enough
			if !enough && l.unasked == v {
				l.unasked = nil
			}
			s.changed()
		})
	case v.asked && !v.heard:
	case s.recheck(l):
	default:
		s.startInstance(s.Generation)
	}
}
