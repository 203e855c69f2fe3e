package usage

import (
	"slices"

	"lodestar/internal/lab/score"
)

// checkSurge checks that two instances share a machine only under maxSurge, and that under it none is stopped for its successor to start.
func (p *placement) checkSurge() {
	instances := only(p.processes, func(process *Process) bool { return !process.Once })
	for i, next := range instances {
		for _, old := range only(instances[:i], func(old *Process) bool { return old.Machine == next.Machine }) {
			was, is := p.settingsOf(old), p.settingsOf(next)
			overlaps := is.MaxSurge > 0 && !was.Stateful && was.Port == 0 && !was.Kubernetes && was.Container == is.Container
			if old.runsAt(next.From) && !overlaps {
				p.broke(score.Whole, next.From, "%v started beside %v", next, old)
			}
			t := old.Stopped
			madeWay := t <= next.From && next.From < t+orderTime && old.Version != next.Version && old.servesAt(t-1)
			relieved := func(other *Process) bool { return other.Machine == old.Machine && other.servesAt(t) }
			if overlaps && madeWay && !slices.ContainsFunc(instances, relieved) && p.onlyUpgrades(old, next) {
				p.broke(score.Available, t, "%v was stopped before its successor had started", old)
			}
		}
	}
}

// onlyUpgrades reports whether nothing but the next generation can have stopped an instance.
func (p *placement) onlyUpgrades(old, next *Process) bool {
	between := func(in *intent) bool { return old.Generation < in.Generation && in.Generation < next.Generation }
	good := p.lastGood(old.Stopped)
	settled := good != nil && good.Generation == old.Generation && good.settings.Probation == 0
	steered := len(p.site.given(next.From, Drain, Retire, Revert, Restart)) > 0
	return settled && !steered && !slices.ContainsFunc(p.intents, between) && !p.disturbed(old.Stopped, next.From)
}
