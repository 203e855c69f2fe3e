package usage

import (
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkGates checks that no generation began before its time, its resumption, its wave or what it needs.
func (p *placement) checkGates() {
	for _, in := range p.intents {
		began := p.began(in)
		if began == Never {
			continue
		}
		if due := in.At + in.Staged; in.Staged > 0 && began < due-lookEvery && !p.skewed() {
			p.broke(score.Ordered, began, "generation %d began before its time, %.0f s", in.Generation, due.Seconds())
		}
		if p.waited(in, message.ForResume) < began && in.wave <= 1 && !p.steered(in, Resume, began) {
			p.broke(score.Ordered, began, "generation %d began while it was paused", in.Generation)
		}
		if in.wave > 1 && !p.steered(in, NextWave, began) {
			p.checkWave(in, began)
		}
		if in.Verb == Deploy && in.Needed != 0 && !p.apps[Other(p.app)].mayHaveReached(in.Needed, began) {
			p.broke(score.Ordered, began, "generation %d began before %s had run generation %d", in.Generation, Other(p.app), in.Needed)
		}
	}
}

// waited is when the cluster first showed that a generation waits for some reason.
func (p *placement) waited(in *intent, reason message.Reason) time.Duration {
	return p.firstShown(func(s message.AppStatus) bool { return waitsFor(s, in.Generation, reason) })
}

func waitsFor(s message.AppStatus, generation uint64, reason message.Reason) bool {
	return slices.ContainsFunc(s.Waiting, func(w message.Waiting) bool { return w.Generation == generation && w.Reason == reason })
}

func (p *placement) steered(in *intent, verb Verb, by time.Duration) bool {
	return slices.ContainsFunc(p.given(by, verb), func(g *Given) bool {
		return g.Generation == in.Generation || verb == NextWave && in.First && g.Generation == in.Generation+1
	})
}

func (p *placement) checkWave(in *intent, began time.Duration) {
	var unproven []string
	for _, canary := range in.Canaries[:in.wave-1] {
		if there := newSite(p.log, canary).apps[p.app]; in.Verb == Deploy && (!there.worked(in.Version, began) || !there.servedProbation(in, began)) {
			unproven = append(unproven, canary)
		}
	}
	switch {
	case in.Manual:
		p.broke(score.Ordered, began, "generation %d began although nobody had opened its wave", in.Generation)
	case len(unproven) > in.Tolerate:
		p.broke(score.Ordered, began, "generation %d began before it had succeeded on %v, in earlier waves", in.Generation, unproven)
	}
}

// mayHaveReached reports whether a generation, or a later one, may have run by some time.
func (p *placement) mayHaveReached(generation uint64, by time.Duration) bool {
	return slices.ContainsFunc(p.intents, func(in *intent) bool {
		return in.Verb == Deploy && in.Generation >= generation && in.From <= by && p.mayBeGood(in.Version, by)
	})
}

// checkAddresses checks that nothing starts without the address of a service that it needs. Of two
// apps that need each other, one must.
func (p *placement) checkAddresses() {
	for _, process := range p.processes {
		mayHaveNone := func(in *intent) bool {
			return in.mayRemove() || in.origin.settings.Job || in.origin.settings.Kubernetes || in.origin.Needed != 0
		}
		needs := slices.ContainsFunc(p.deploysOf(process.Version), func(in *intent) bool { return in.Needed != 0 && in.Generation <= process.Generation })
		others := p.apps[Other(p.app)].mayBeInForce(process.From)
		excused := p.settingsOf(process).Kubernetes || slices.ContainsFunc(others, mayHaveNone) || p.disturbed(process.From, process.From)
		if needs && process.Address == "" && !excused {
			p.broke(score.Whole, process.From, "%v started without the address of %s", process, Other(p.app))
		}
	}
}

// deliveryTime is ample for a drawn release to cross links that are always open.
const deliveryTime = 2 * time.Hour

// checkPromptness checks that a release does not wait for word from its cluster, which may be long in coming.
func (p *placement) checkPromptness() {
	if !p.log.Near || p.log.Upgraded {
		return
	}
	for i, in := range p.intents {
		due := in.To + deliveryTime
		overtaken := i+1 < len(p.intents) && p.intents[i+1].From < due
		faulted := slices.ContainsFunc(p.log.Faults, func(f scenario.Fault) bool { return f.Target.Role != scenario.Machine && f.At < due })
		if look, ok := p.steadyLook(due, due); ok && !overtaken && !faulted && waitsFor(look.app(p.app), in.Generation, message.ForRelease) {
			p.broke(score.NeverDropped, due, "generation %d has waited %v for its release, over open links", in.Generation, deliveryTime)
		}
	}
}
