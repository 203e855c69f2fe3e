package usage

import (
	"slices"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkChanges checks that neither deploy of a change began before the other had arrived.
// That the user waits for what it needs is for checkGates.
// It also checks that an app whose data may have changed is never reverted for the other.
func (p *placement) checkChanges() {
	for _, in := range p.intents {
		if in.With == nil {
			continue
		}
		process := first(p.processes, func(process *Process) bool { return process.Generation == in.Generation })
		// A controller may have lost the only copy since the generation began.
		lostCopy := func(f scenario.Fault) bool {
			return f.Target.Site == p.cluster && f.Target.Role == scenario.Controller && hindersNodes(f) && touches(f, p.began(in)-2*lookEvery, process.From)
		}
		if process != nil && process.Early && !slices.ContainsFunc(p.log.Faults, lostCopy) {
			p.broke(score.Ordered, process.From, "%v started before generation %d of %s, in the same change, had arrived", process, in.With.Generation, in.With.App)
		}
		reverted := p.firstShown(func(s message.AppStatus) bool { return s.Generation == in.Generation && s.Cause == message.WithGroup })
		if reverted != Never && !p.mayFollow(in) {
			p.broke(score.Whole, reverted, "generation %d was reverted with its change, and should have stayed", in.Generation)
		}
	}
}

// follows reports whether an app goes back when the other of its change fails.
func (s Settings) follows() bool { return !s.Stateful && !s.HoldsOnFailure && (!s.Job || s.Every > 0) }

// mayFollow reports whether a generation may be reverted for the other deploy of its change.
func (p *placement) mayFollow(in *intent) bool {
	if in.With == nil || !in.settings.follows() {
		return false
	}
	other := p.apps[in.With.App]
	return other.mayFail(other.intent(in.With.Generation))
}

// mayAwaitChange reports whether the other deploy of a generation's change is not known to be ready.
func mayAwaitChange(in *intent, look Look) bool {
	if in.With == nil {
		return false
	}
	other := look.app(in.With.App)
	ready := waitsFor(other, in.With.Generation, message.ForNeed) || waitsFor(other, in.With.Generation, message.ForGroup)
	return !ready && (other.Generation != in.With.Generation || other.State == message.Failed)
}

// unfollowed says if a generation still runs, although the other deploy of its change has failed and gone back.
func (p *placement) unfollowed(look Look, status message.AppStatus) string {
	in := p.intent(status.Generation)
	if in == nil || in.With == nil || !in.settings.follows() || status.State != message.Running {
		return ""
	}
	mayStandAside := in.Applied || in.Again != 0
	if mayStandAside && !triedAgain(p, in.Given) && !triedAgain(p.apps[in.With.App], in.With) {
		return ""
	}
	other, before := look.app(in.With.App), p.lastGood(p.began(in))
	failed := other.Generation == in.With.Generation && other.State == message.Failed && other.Cause != message.ByCrew
	stays := in.With.Settings.HoldsOnFailure || len(other.Waiting) > 0 || len(p.given(p.log.Now, Remove, Revert, Cancel)) > 0
	if !failed || stays || before == nil || p.mayHaveForgotten(before.From, p.log.Now) {
		return ""
	}
	return "it has not been reverted with its change"
}

// triedAgain reports whether a repeat started a release that had failed or been reverted. It is then a member of its change like any other.
func triedAgain(p *placement, repeat *Given) bool {
	failed := p.firstShown(func(s message.AppStatus) bool { return s.Generation == repeat.Again && s.State == message.Failed })
	started := slices.ContainsFunc(p.processes, func(process *Process) bool {
		return process.Generation == repeat.Generation && process.Version == repeat.Version
	})
	return repeat.Again != 0 && failed != Never && started
}

// awaitedOf is the generation of another app that a deploy waits for. One that is Applied means whichever that cluster was sent last.
func awaitedOf(needed *placement, deploy *intent) (generation uint64) {
	for _, in := range needed.intents {
		if deploy.Applied && in.From < deploy.From && in.Again == 0 {
			generation = in.Generation
		}
	}
	return max(generation, deploy.Needed)
}
