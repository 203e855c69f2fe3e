package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// Meets reports whether an app that needs a generation of this one may begin once the step has run.
func (s Step) Meets(need uint64) bool {
	return !s.Removes() && message.Meets(s.Generation, s.Origin, need)
}

// Provides reports whether the cluster is known to have met a need of the pair's app.
func (p *Pair) Provides(need uint64) bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return s.ran() && (s.LastGood && s.Generation >= need || s.Meets(need)) })
}

// lacksNeed reports whether a step cannot have begun for want of another app: one has not met
// its need, and either nothing that may have begun could, or the cluster has passed the step over.
func (l *Ledger) lacksNeed(pair *Pair, step Step, now int64) bool {
	if !step.Needs {
		return false
	}
	origin, _ := l.Generation(pair.App, step.Origin)
	for app, need := range origin.SpecOn(pair.Cluster).Needs {
		other := l.Pair(pair.Cluster, app)
		if app == pair.App || other != nil && l.everMet(other, need) {
			continue
		}
		if other == nil || step.Settled() && !step.Lost || !slices.ContainsFunc(other.Steps, func(s Step) bool { return s.mayHaveBegun(now) && s.Meets(need) }) {
			return true
		}
	}
	return false
}

// everMet is Provides with the steps that are no longer in play, as after the crew's revert.
func (l *Ledger) everMet(pair *Pair, need uint64) bool {
	for step := range l.past(pair) {
		if step.Generation < need || step.ran() && (step.LastGood || step.Meets(need)) {
			return step.Generation >= need
		}
	}
	return false
}

// checkCircle refuses a deploy that would wait for another app's, which waits for it in turn.
// pair ends with its step.
func (l *Ledger) checkCircle(pair *Pair, needs map[string]uint64) *api.Error {
	circle := circle{Ledger: l, drafted: pair, blocked: map[Rollout]bool{}}
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		if app != pair.App && circle.waits(app, needs[app]) {
			return api.Errorf(api.Conflict, "spec.needs: generation %d of %s waits for this generation of %s on %s, so neither could begin", needs[app], app, pair.App, pair.Cluster)
		}
	}
	return nil
}

// circle finds what cannot happen on a cluster until a drafted step has run.
type circle struct {
	*Ledger
	drafted *Pair
	blocked map[Rollout]bool
}

// waits reports whether there are steps that could meet a need, and all are blocked.
func (c circle) waits(app string, need uint64) bool {
	pair := c.Pair(c.drafted.Cluster, app)
	if app == c.drafted.App {
		pair = c.drafted
	}
	if pair == nil || pair.Provides(need) {
		return false
	}
	some := false
	for _, step := range pair.Steps {
		if !step.Settled() && step.Meets(need) {
			if some = true; !c.blocks(pair, step) {
				return false
			}
		}
	}
	return some
}

func (c circle) blocks(pair *Pair, step Step) bool {
	key := Rollout{pair.App, step.Generation}
	blocked, known := c.blocked[key]
	if known || pair.Begun(step) {
		return blocked
	}
	blocked = pair == c.drafted && step.Generation == pair.Newest().Generation
	c.blocked[key] = blocked
	if required := pair.step(step.After); !blocked && required != nil && required.binding() {
		blocked = c.blocks(pair, *required)
	}
	if !blocked && step.Origin != 0 {
		origin, _ := c.Generation(pair.App, step.Origin)
		needs := origin.SpecOn(pair.Cluster).Needs
		blocked = slices.ContainsFunc(slices.Sorted(maps.Keys(needs)), func(app string) bool { return app != pair.App && c.waits(app, needs[app]) })
	}
	c.blocked[key] = blocked
	return blocked
}
