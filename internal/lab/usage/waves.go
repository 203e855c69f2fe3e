package usage

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// succeededOnCanaries reports whether the manual promises that a generation's wave opens: every cluster
// of the earlier waves has succeeded with it, and this one has been given nothing newer.
func (p *placement) succeededOnCanaries(in *intent) bool {
	supersedes := func(later *intent) bool {
		return later.Generation > in.Generation && (later.Verb != Deploy || later.Staged == 0)
	}
	if slices.ContainsFunc(p.intents, supersedes) {
		return false
	}
	return !slices.ContainsFunc(in.Canaries[:in.wave-1], func(canary string) bool { return !newSite(p.log, canary).apps[p.app].vouchesFor(in.Generation) })
}

// vouchesFor reports whether a canary was last seen well with a generation, past any probation, and nobody has taken that back there.
func (p *placement) vouchesFor(generation uint64) bool {
	takesBack := func(later *intent) bool { return later.Generation > generation && later.Verb != Deploy }
	looks := only(p.looks, func(l Look) bool { return l.app(p.app).Generation == generation && l.app(p.app).State.Settled() })
	if len(looks) == 0 || slices.ContainsFunc(p.intents, takesBack) {
		return false
	}
	last := looks[len(looks)-1]
	status := last.app(p.app)
	if p.ails(last) || status.Probation.Open() {
		return false
	}
	if last.To >= p.log.Now {
		return !p.keepsExiting(last)
	}
	// It has been replaced, so any of its reports may have been the last to reach the ground. A scheduled job's outcome does not say that it ran.
	origin := p.intent(generation).origin
	scheduled := origin == nil || origin.settings.Every > 0
	return !scheduled && p.outcome(generation).State == api.StateRunning && !slices.ContainsFunc(looks, p.ails) &&
		!slices.ContainsFunc(looks, p.keepsExiting) && !p.disturbed(looks[0].From, last.To+lookEvery)
}

// ails reports whether a look shows what halts the later waves. Replicas that only lack a machine do not.
func (p *placement) ails(look Look) bool {
	s := look.app(p.app)
	lacksReplicas := s.Healthy < s.Replicas && (s.Healthy == 0 || s.GivesCause())
	return s.State == message.Failed || lacksReplicas || s.Runs.Failing || s.Stuck
}

// keepsExiting reports whether a program that Leaks had an instance at the end of a look. It goes by what ran, since the cluster may have chosen that.
func (p *placement) keepsExiting(look Look) bool {
	return slices.ContainsFunc(p.processes, func(process *Process) bool {
		return p.settingsOf(process).Program == Leaks && !process.Once && process.From <= look.To && process.To >= look.To-lookEvery
	})
}
