package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Meets reports whether an app that needs a generation of this one may begin once the step has run.
func (s Step) Meets(need uint64) bool {
	return !s.Removes() && !s.Lacks.Has(need) && (message.Meets(s.Generation, s.Origin, need) || slices.Contains(s.Repeats, need))
}

// NeedsWith is all that must have run before the step begins, given the deploy whose spec it has.
func (s Step) NeedsWith(origin Generation, cluster string) spec.Needs {
	return origin.SpecOn(cluster).AllNeeds().AtLeast(s.Ties.Awaits)
}

// mostRepeats bounds Step.Repeats, and repeatSearch the steps that are read to find them.
const mostRepeats, repeatSearch = 8, 64

// repeatsOf is the Step.Repeats of a rollback that is about to join the pair.
func repeatsOf(l *Ledger, pair *Pair, origin uint64) []uint64 {
	read := 0
	for step := range l.past(pair) {
		read++
		if origin == 0 || step.Generation <= origin || read > repeatSearch {
			break
		}
		if step.Origin == origin {
			return lastOf(append(slices.Clone(step.Repeats), step.Generation), mostRepeats)
		}
	}
	return nil
}

// Provides reports whether the cluster is known to have met a need of the pair's app.
func (p *Pair) Provides(need uint64) bool {
	return slices.ContainsFunc(p.Steps, func(s Step) bool { return s.ran() && (p.keptMeets(s, need) || s.Meets(need)) })
}

// keptMeets is Step.Meets for a step that left the release to the cluster.
func (p *Pair) keptMeets(step Step, need uint64) bool {
	return step.LastGood && step.Generation >= need && (step.Hotfix == nil || p.Reported().Good >= need)
}

// lacksNeed reports whether a step cannot have begun for want of another app: one has not met
// its need, and either nothing that may have begun could, or the cluster has passed the step over.
func (l *Ledger) lacksNeed(pair *Pair, step Step, now int64) bool {
	if !step.Needs || step.LastGood && step.Origin != 0 { // what has run waits for nothing
		return false
	}
	origin, _ := l.Generation(pair.App, step.Origin)
	for app, need := range step.NeedsWith(origin, pair.Cluster) {
		other := l.Pair(pair.Cluster, app)
		if app == pair.App || other != nil && l.everMet(other, need) {
			continue
		}
		if other == nil || step.Settled() && !step.Lost || !slices.ContainsFunc(other.Steps, func(s Step) bool { return s.MayHaveBegun(now) && s.Meets(need) }) {
			return true
		}
	}
	return false
}

// everMet is Provides with the steps that are no longer in play, as after the crew's revert.
func (l *Ledger) everMet(pair *Pair, need uint64) bool {
	for step := range l.past(pair) {
		if step.Generation < need || step.ran() && (pair.keptMeets(step, need) || step.Meets(need)) {
			return step.Generation >= need
		}
	}
	return false
}

// checkCircle refuses a deploy that would wait for another app's, which waits for it in turn.
// pair ends with its step.
func (l *Ledger) checkCircle(pair *Pair, needs map[string]uint64) *api.Error {
	return circle{Ledger: l, drafted: pair, blocked: map[Rollout]bool{}}.check(needs)
}

// Proposal is a deploy that is about to be saved, for some clusters.
type Proposal struct {
	App      string
	Spec     spec.App
	Clusters []string
}

// draftedPair ends with the step of a Proposal, which has these needs.
type draftedPair struct {
	*Pair
	needs map[string]uint64
}

// CheckTogether drafts several deploys at once, and names one that would close a circle of needs.
// Saved one by one, only the last of them would be refused.
func (l *Ledger) CheckTogether(batch []Proposal) (app string, refusal *api.Error) {
	drafts := map[string]map[string]draftedPair{}
	for _, proposal := range batch {
		for _, cluster := range proposal.Clusters {
			if drafts[cluster] == nil {
				drafts[cluster] = map[string]draftedPair{}
			}
			drafts[cluster][proposal.App] = l.draftNeeds(proposal, cluster)
		}
	}
	for _, together := range sorted.Values(drafts) {
		for _, draft := range slices.Backward(sorted.Values(together)) {
			c := circle{Ledger: l, drafted: draft.Pair, others: together, blocked: map[Rollout]bool{}}
			if c.check(draft.needs) == nil {
				continue
			}
			kind := api.Invalid
			if c.passesSaved() {
				kind = api.Conflict
			}
			return draft.App, api.Errorf(kind, "spec.needs: %s waits for this generation of %s on %s, so neither could begin", c.waiter(), draft.App, draft.Cluster)
		}
	}
	return "", nil
}

func (l *Ledger) draftNeeds(proposal Proposal, cluster string) draftedPair {
	pair := &Pair{Cluster: cluster, App: proposal.App, site: l.siteFor(cluster)}
	if saved := l.Pair(cluster, proposal.App); saved != nil {
		pair = saved.clone()
	}
	number := l.nextGeneration(proposal.App)
	// It fails behind a required step that is held, and so will the deploy.
	if pair.append(Step{Generation: number, Origin: number, Action: api.Deploy}, api.Submission{}, false) != nil {
		return draftedPair{Pair: pair}
	}
	site, _ := l.fleet.Cluster(cluster)
	return draftedPair{pair, proposal.Spec.For(cluster, site.Labels).AllNeeds()}
}

// circle finds what cannot happen on a cluster until a drafted step has run.
type circle struct {
	*Ledger
	drafted *Pair
	// others are drafted with it, by app.
	others  map[string]draftedPair
	blocked map[Rollout]bool
}

func (c circle) check(needs map[string]uint64) *api.Error {
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		if app != c.drafted.App && c.waits(app, needs[app]) {
			return api.Errorf(api.Conflict, "spec.needs: generation %d of %s waits for this generation of %s on %s, so neither could begin",
				needs[app], app, c.drafted.App, c.drafted.Cluster)
		}
	}
	return nil
}

// passesSaved reports whether check has found a saved generation blocked.
func (c circle) passesSaved() bool {
	for rollout, blocked := range c.blocked {
		if blocked && rollout.Generation < c.nextGeneration(rollout.App) {
			return true
		}
	}
	return false
}

// waiter is an app of the circle that check has found, whose own spec needs the drafted one.
func (c circle) waiter() (app string) {
	for rollout, blocked := range c.blocked {
		pair := cmp.Or(c.others[rollout.App].Pair, c.Pair(c.drafted.Cluster, rollout.App))
		if _, needs := c.needsOf(pair, *pair.step(rollout.Generation))[c.drafted.App]; blocked && needs && pair != c.drafted {
			app = max(app, rollout.App)
		}
	}
	return app
}

func (c circle) needsOf(pair *Pair, step Step) map[string]uint64 {
	if origin, saved := c.Generation(pair.App, step.Origin); saved {
		return step.NeedsWith(origin, pair.Cluster)
	}
	return c.others[pair.App].needs
}

// waits reports whether there are steps that could meet a need, and all are blocked.
func (c circle) waits(app string, need uint64) bool {
	pair := cmp.Or(c.others[app].Pair, c.Pair(c.drafted.Cluster, app))
	if app == c.drafted.App {
		pair = c.drafted
	}
	if pair == nil || pair.Provides(need) {
		return false
	}
	some := false
	for _, step := range pair.Steps {
		if !step.Settled() && step.Meets(need) {
			some = true
			if !c.blocks(pair, step) {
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
		needs := c.needsOf(pair, step)
		blocked = slices.ContainsFunc(slices.Sorted(maps.Keys(needs)), func(app string) bool { return app != pair.App && c.waits(app, needs[app]) })
	}
	c.blocked[key] = blocked
	return blocked
}
