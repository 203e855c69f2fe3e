package usage

import (
	"slices"
	"time"

	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// inForce is how long a command of the crew's certainly stood, from its answer on.
func (s *site) inForce(g *Given) (until time.Duration) {
	verbs, same := []Verb{Hold, Release}, func(other *Given) bool { return other.App == g.App }
	if !slices.Contains(verbs, g.Verb) {
		verbs, same = []Verb{Drain, Retire, Enlist}, func(other *Given) bool { return other.Machine == g.Machine }
	}
	until = s.log.Now
	for _, other := range only(s.given(Never, verbs...), same) {
		// The ground's request, and a command that got no answer, may take effect at any later time.
		if other != g && other.Verb != g.Verb && (!other.Crew || other.To >= g.From) {
			until = min(until, other.From)
		}
	}
	return until
}

// checkCrewsWord checks that holds, drains and retirements stay as the crew last set them.
func (s *site) checkCrewsWord() {
	for _, g := range only(s.given(Never, Hold, Release, Drain, Retire, Enlist), func(g *Given) bool { return g.Crew && g.accepted() }) {
		until := s.inForce(g)
		for _, look := range s.looks {
			at := max(look.From, g.To+lookEvery)
			if at <= look.To && at < until && len(look.Report.Problems) == 0 && !look.bearsOut(g) && !s.mayHaveForgotten(g.From, at) {
				s.broke(score.Ordered, at, "the crew's %s at %.0f s no longer stands: %v", g.Verb, g.To.Seconds(), look)
				break
			}
		}
	}
}

func (l Look) bearsOut(g *Given) bool {
	held := l.Report.Hold != ""
	if g.App != "" {
		held = l.app(g.App).Hold != ""
	}
	drained, retired := l.Report.Drained.Has(g.Machine), l.Report.Retired.Has(g.Machine)
	unlisted := g.App != "" && l.app(g.App).App == ""
	return map[Verb]bool{Hold: held || unlisted, Release: !held, Drain: drained || retired, Retire: retired, Enlist: !drained && !retired}[g.Verb]
}

// checkHolds checks that under the crew's hold no hook runs and no version starts for the first
// time, and that under onFailure: hold no old code starts anywhere new once new code has run.
func (p *placement) checkHolds() {
	for i, process := range p.processes {
		if p.startedLate(process) || p.settingsOf(process).Every > 0 {
			continue
		}
		earlier := p.processes[:i]
		novel := process.Once || !slices.ContainsFunc(earlier, func(e *Process) bool { return e.Version == process.Version && !e.Once })
		if hold := p.holdAt(process.From); novel && hold != nil && !p.orderedBefore(process, hold) {
			p.broke(score.Ordered, process.From, "%v started during the crew's hold", process)
		}

		in := p.intent(process.Generation)
		if in == nil || in.origin == nil || !in.origin.settings.HoldsOnFailure || in.origin.Version == process.Version {
			continue
		}
		tried := slices.ContainsFunc(earlier, func(e *Process) bool {
			return e.Generation == in.Generation && e.Version == in.origin.Version && e.From+orderTime < process.From
		})
		if tried && p.predecessor(process) == nil && len(p.given(process.From, Revert)) == 0 && !p.mayHaveForgotten(in.From, process.From) {
			p.broke(score.Ordered, process.From, "%v started after newer code had run under onFailure: hold", process)
		}
	}
}

// holdAt is a hold on the app that certainly stood at some time, or nil.
func (p *placement) holdAt(t time.Duration) *Given {
	return first(p.site.given(t, Hold), func(g *Given) bool {
		covers := g.App == "" || g.App == p.app
		stands := g.To+orderTime < t && t < p.inForce(g)
		return covers && stands && !p.mayHaveForgotten(g.From, t)
	})
}

// orderedBefore reports whether a process's generation had begun before a hold, and a fault has delayed its start.
func (p *placement) orderedBefore(process *Process, hold *Given) bool {
	begun := p.firstShown(func(s message.AppStatus) bool { return s.Generation == process.Generation })
	return begun <= hold.To+lookEvery && p.disturbed(hold.To, process.From)
}
