package usage

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
)

// A window opens at each multiple of WindowPeriod.
const WindowPeriod, WindowLength = 3 * time.Hour, 90 * time.Minute

// checkFreezes checks that nothing began in a freeze that the cluster had shown, or that was saved before it.
func (p *placement) checkFreezes() {
	for _, freeze := range only(p.site.given(Never, Freeze), (*Given).accepted) {
		shown := Never
		if look := first(p.looks, func(l Look) bool { return l.Report.Calendar.Has(freeze.Freeze) }); look.To != 0 {
			shown = look.From
		}
		from, until := p.frozen(freeze, shown)
		for _, in := range p.intents {
			known := shown
			if slices.Index(p.log.Given, in.Given) > slices.Index(p.log.Given, freeze) {
				known = 0
			}
			if after, by := p.beganBetween(in); max(from, known) <= after && by < until && !p.breaksFreeze(in) && !p.skewedBy(by) {
				p.broke(score.Ordered, by, "generation %d began during freeze %d", in.Generation, freeze.Freeze)
			}
		}
		if !p.skewedBy(until) {
			p.checkFrozenRestarts(from, until)
		}
	}
}

// frozen is the time in which a freeze certainly stood. One that a restore has lost stands if the cluster has shown it, and has forgotten nothing since.
func (p *placement) frozen(freeze *Given, shown time.Duration) (from, until time.Duration) {
	from, until = freeze.At+freeze.Staged, freeze.At+freeze.Staged+freeze.For
	if p.lost(freeze) && (shown > p.log.Restored || p.mayHaveForgotten(shown, until)) {
		until = min(until, p.log.Restored)
	}
	for _, lift := range only(p.site.given(Never, Lift), func(g *Given) bool { return g.Lifts == freeze.Freeze }) {
		until = min(until, lift.From)
	}
	return max(from, freeze.To), until
}

// beganBetween bounds when a generation first began. Both are Never if it did not.
func (p *placement) beganBetween(in *intent) (after, by time.Duration) {
	by = p.began(in)
	if by == Never {
		return Never, Never
	}
	// A purge can come and go between two looks, and leave the app unlisted.
	if o := p.outcome(in.Generation); in.Purge && o.State == "removed" && o.Time != nil {
		by = min(by, o.Time.Sub(scenario.Epoch))
	}
	after = in.From
	for _, look := range p.looks {
		tells := len(look.Report.Problems) == 0 && (!in.Purge || look.app(p.app).Generation != 0)
		if look.From < by && tells {
			after = max(after, min(look.To, by))
		}
	}
	return after, by
}

// breaksFreeze is true too of a generation that one which does so cannot skip.
func (p *placement) breaksFreeze(in *intent) bool {
	hasLeave := func(other *intent) bool { return other.BreakFreeze || p.steered(other, BreakFreeze, p.began(in)) }
	return slices.ContainsFunc(p.intents, func(other *intent) bool {
		takesAlong := other.Generation > in.Generation && (in.Required || in.Purge)
		return (other == in || takesAlong) && (hasLeave(other) || resumes(p, other) && hasLeave(other.origin))
	})
}

// resumes reports whether a cancellation only lets a deploy go on that had yet to begin. It then has that one's leave.
func resumes(p *placement, in *intent) bool {
	return in.Verb == Cancel && in.origin != nil && p.began(in.origin) >= p.began(in)
}

// checkFrozenRestarts checks that no restart was both asked for and done in some time. Those that wait together count as one.
func (p *placement) checkFrozenRestarts(from, until time.Duration) {
	for _, g := range slices.Backward(p.given(until, Restart)) {
		if g.BreakFreeze || g.From < from {
			return
		}
		answer := first(p.log.Ground.Requests[g.Request].Clusters, func(a api.Answer) bool { return a.Name == p.cluster })
		if answer.Time != nil && answer.Problem == "" && answer.Time.Sub(scenario.Epoch) < until {
			p.broke(score.Ordered, answer.Time.Sub(scenario.Epoch), "request %d restarted it during a freeze", g.Request)
		}
	}
}

// checkWindows checks that a deploy began within its window, unless a loss had left nothing else that might start.
func (p *placement) checkWindows() {
	for _, in := range only(p.intents, func(in *intent) bool { return in.Verb == Deploy && in.settings.Window && !p.breaksFreeze(in) }) {
		after, by := p.beganBetween(in)
		shut := by != Never && after/WindowPeriod == by/WindowPeriod && after%WindowPeriod >= WindowLength
		if shut && !p.skewedBy(by) && !p.mayHaveForgotten(0, by) {
			p.broke(score.Ordered, by, "generation %d began outside its window", in.Generation)
		}
	}
}
