package status

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// obstacle is something besides the links that the ground knows will hold a step back.
type obstacle struct {
	api.Wait
	// until is when it should end, unless nobody can tell and open is set.
	until time.Time
	open  bool
	// need is the other app that its spec needs, if it waits for one.
	need string
}

// endless is an obstacle whose end nobody can tell.
func endless(wait api.Wait) obstacle { return obstacle{Wait: wait, open: true} }

// or gives the one that lasts longer.
func (o obstacle) or(other obstacle) obstacle {
	if other.Halted && !o.Halted || !o.open && (other.open || other.until.After(o.until)) {
		return other
	}
	return o
}

// obstacleOf finds the longest for a step that has not begun. app is what the step runs.
func (v View) obstacleOf(pair *ledger.Pair, step ledger.Step, app spec.App) (longest obstacle) {
	if pair.Begun(step) {
		return longest
	}
	reported := pair.Reported()
	if hold := cmp.Or(reported.Hold, pair.Site().Report.Hold); hold != "" {
		return endless(api.Wait{Kind: api.WaitCluster, Reason: message.ForCrew, Detail: hold})
	}
	for _, w := range reported.Waiting {
		undecided := w.Reason == message.ForDecision && (w.Generation == step.Generation || w.Generation <= step.After)
		if w.Reason == message.ForHook || undecided {
			return endless(api.Wait{Kind: api.WaitCluster, Reason: w.Reason})
		}
	}
	if v.awaitsFetch(pair, step) {
		return endless(api.Wait{Kind: api.WaitCluster, Reason: message.ForFetch})
	}
	if v.awaitsLost(pair, step) {
		return endless(api.Wait{Kind: api.WaitReleaseLost, Halted: true})
	}
	if v.Ledger.Courier(pair, v.Network).Holds(step) {
		longest = obstacle{Wait: api.Wait{Kind: api.WaitMedia}, until: api.Unix(pair.CarriedUntil)}
	}
	need := v.needsOf(pair, app)
	// What it needs may be the next thing to be deployed, so only a report, or a failure, halts it.
	need.Halted = need.IsForFailure()
	longest = longest.or(need).or(v.groupWait(pair, step))
	for i, required := range requiredBefore(pair, step) {
		longest = longest.or(v.behind(pair, required, i == 0))
	}
	return longest
}

// awaitsLost reports whether a step needs a patch that nobody can make.
func (v View) awaitsLost(pair *ledger.Pair, step ledger.Step) bool {
	if v.Lost == nil || !v.Lost()[step.Release] {
		return false
	}
	holding, _ := pair.Holding(step.Release)
	return !holding.Present() && v.planned(pair).Building
}

// awaitsFetch reports whether a step is, or follows, a purge that has come due during a fetch of its app.
// The cluster sends no report when that wait begins, and hears of its end only after the ground.
func (v View) awaitsFetch(pair *ledger.Pair, step ledger.Step) bool {
	isDuePurge := func(purge ledger.Step) bool {
		waits := purge.Purge && !purge.Settled() && !pair.Begun(purge)
		return waits && purge.Generation <= step.Generation && !purge.HeldBack() && purge.NotBefore <= v.now.Unix()
	}
	isFetch := func(r message.Request) bool { return r.Action == message.Fetch && r.App == pair.App }
	return slices.ContainsFunc(pair.Site().OneOffs, isFetch) && slices.ContainsFunc(pair.Steps, isDuePurge)
}

// needsOf is the wait for the other apps that a spec needs.
func (v View) needsOf(pair *ledger.Pair, app spec.App) (longest obstacle) {
	for _, name := range slices.Sorted(maps.Keys(app.Needs)) {
		other := v.Ledger.Pair(pair.Cluster, name)
		if name == pair.App || v.isMet(other, app.Needs[name]) {
			continue
		}
		need := obstacle{Wait: api.Wait{Kind: api.WaitNeed, App: name, Generation: app.Needs[name]}, open: true, need: name}
		if step, hopeless := provider(other, app.Needs[name]); hopeless != "" {
			need.Kind, need.Halted, need.Reapply = hopeless, true, leftBehind(other, pair.App, pair.Newest())
		} else if eta := v.etaOfNeeded(other, step); eta != nil {
			need.until, need.open = *eta, false
		}
		longest = longest.or(need)
	}
	return longest
}

// isMet reports whether a cluster is known to meet a need of the pair's app, if only with the release that a failure returned it to.
func (v View) isMet(pair *ledger.Pair, need uint64) bool {
	if pair == nil {
		return false
	}
	if reported := pair.Reported(); reported.State == message.Failed && reported.Good > 0 {
		if good, known := v.Ledger.Step(pair.Cluster, pair.App, reported.Good); known && good.Meets(need) {
			return true
		}
	}
	return pair.Provides(need)
}

// provider is the step that should meet a need, or else why none will.
func provider(pair *ledger.Pair, generation uint64) (step ledger.Step, hopeless api.WaitKind) {
	if pair == nil || pair.Newest().Generation < generation {
		return step, api.WaitNeedAbsent
	}
	for _, step := range pair.Needed() {
		if !step.Settled() && (step.Meets(generation) || step.LastGood) {
			return *step, ""
		}
	}
	switch newest := pair.Newest(); {
	case newest.Removes():
		return step, api.WaitNeedRemoved
	case newest.Action == api.Deploy && newest.Lacks.Has(generation):
		return step, api.WaitNeedOtherCode
	case newest.Outcome.State == message.Failed:
		return step, api.WaitNeedFailed
	}
	return step, api.WaitNeedRolledBack
}

// etaOfNeeded is worked out once for a question, which also ends a circle of needs.
func (v View) etaOfNeeded(pair *ledger.Pair, step ledger.Step) *time.Time {
	key := guessKey{cluster: pair.Cluster, app: pair.App, generation: step.Generation}
	if _, known := v.memo.needed[key]; !known {
		v.memo.needed[key] = nil
		v.memo.needed[key] = v.eta(pair, step, v.forecast(pair))
	}
	return v.memo.needed[key]
}
