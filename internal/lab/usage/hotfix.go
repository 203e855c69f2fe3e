package usage

import (
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/lab/score"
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
		for _, look := range p.looks {
			if s := look.app(p.app); look.From < process.From && s.Generation < in.Generation {
				if s.State.Settled() {
					releases, since = nil, s.Generation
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
		wentBack := len(p.given(process.From, Revert)) > 0 || p.mayHaveForgotten(0, process.From)
		if !slices.Contains(releases, process.Release) && !slices.ContainsFunc(p.intents, brings) && !wentBack {
			p.broke(score.Ordered, process.From, "%v is a hotfix on release %s, where the cluster ran %v", process, process.Release, releases)
		}
	}
}
