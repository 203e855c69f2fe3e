package usage

import (
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// checkHotfixes checks that a deploy's hotfix ran on the release that its cluster had: the last
// that was shown in force, or that of a generation which may have begun since. An older one would be older code.
func (p *placement) checkHotfixes() {
	for _, in := range p.intents {
		process := first(p.processes, func(process *Process) bool {
			return process.Generation == in.Generation && process.Version == in.Version
		})
		if !in.First || in.Verb != Deploy || process == nil {
			continue
		}
		var releases []string
		var since uint64
		var settled time.Duration
		for _, look := range p.looks {
			if s := look.app(p.app); look.From < process.From && s.Generation < in.Generation {
				if s.State.Settled() {
					releases, since, settled = nil, s.Generation, look.From
				}
				releases = append(releases, s.Release.String())
			}
		}
		brings := func(other *intent) bool {
			target := first(other.Targets, func(t api.Target) bool { return t.Name == p.cluster })
			leftInPlace := other.Generation == since && other.settings.HoldsOnFailure // status may name the good release
			between := (other.Generation > since || leftInPlace) && other.Generation < in.Generation
			return between && (strings.HasPrefix(target.Release, process.Release) || other.origin == nil)
		}
		wentBack := len(p.given(process.From, Revert)) > 0 || p.mayHaveForgotten(settled, process.From)
		if !slices.Contains(releases, process.Release) && !slices.ContainsFunc(p.intents, brings) && !wentBack {
			p.broke(score.Ordered, process.From, "%v is a hotfix on release %s, where the cluster ran %v", process, process.Release, releases)
		}
	}
}

// checkSeconds checks that a hotfix's second generation brought its own release, since its version is the first's too.
func (p *placement) checkSeconds() {
	for _, in := range only(p.intents, func(in *intent) bool { return in.Hotfix && !in.First && in.Verb == Deploy && !in.settings.Job }) {
		target := first(in.Targets, func(t api.Target) bool { return t.Name == p.cluster })
		serving := p.firstShown(func(s message.AppStatus) bool {
			return s.Generation == in.Generation && s.State == message.Running && s.Healthy > 0
		})
		own := func(process *Process) bool {
			return process.From <= serving && strings.HasPrefix(target.Release, process.Release)
		}
		if serving != Never && !slices.ContainsFunc(p.instancesOf(in), own) {
			p.broke(score.Whole, serving, "generation %d is shown running, and no instance has had its release", in.Generation)
		}
	}
}
