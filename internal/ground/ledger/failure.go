package ledger

import (
	"maps"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// failureMemory is how many generations back a failure is looked for, once it has left its pair.
const failureMemory = 64

// Failure is a deploy that failed on a cluster, or whose canary there has halted its waves.
type Failure struct {
	Cluster string
	Step
}

// FailureOf finds the latest failed deploy of a release, unless the release has succeeded since.
// release may also be what one was derived from, as in Generation.Sources.
func (l *Ledger) FailureOf(name string, release digest.Sum) (latest Failure, found bool) {
	app := l.apps[name]
	if app == nil || release.IsZero() {
		return latest, false
	}
	consider := func(pair *Pair, step Step) {
		if step.Generation > latest.Generation && (pair.failedWhenTried(step) || l.ailsAsCanary(pair, step)) && l.isFrom(pair, step, release) {
			latest, found = Failure{pair.Cluster, step}, true
		}
	}
	for _, pair := range troubledPairs(l, app) {
		for _, step := range lastOf(pair.Steps, failureMemory) {
			consider(pair, step)
		}
	}
	for _, number := range l.suspects(app, release) {
		for _, pair := range l.sortedPairsOf(app) {
			step, _ := l.Step(pair.Cluster, name, number)
			consider(pair, step)
		}
	}
	return latest, found && !l.succeededSince(app, latest)
}

func (p *Pair) failedWhenTried(step Step) bool {
	failed := step.Outcome.State == message.Failed || p.reverts(step)
	blameless := step.Outcome.Why() == message.Untried || p.RevertedWithGroup(step)
	return failed && step.Action == api.Deploy && !blameless
}

func (l *Ledger) isFrom(pair *Pair, step Step, release digest.Sum) bool {
	if step.Release == release {
		return true
	}
	origin, _ := l.Generation(pair.App, step.Origin)
	return origin.Sources[pair.Cluster] == release
}

// suspects lists the recent generations in which a release may have failed, without reading their steps.
func (l *Ledger) suspects(app *App, release digest.Sum) (numbers []uint64) {
	if len(app.Failures) == 0 {
		return nil
	}
	read := 0
	for generation := range l.History(app.Name, math.MaxUint64) {
		derived := slices.Contains(slices.Collect(maps.Values(generation.Sources)), release)
		if derived || slices.Contains(app.Failures, contentOf(release, generation)) {
			numbers = append(numbers, generation.Number)
		}
		read++
		if read == failureMemory {
			break
		}
	}
	return numbers
}

// succeededSince does not count a rollback to earlier settings of the same release.
func (l *Ledger) succeededSince(app *App, failure Failure) bool {
	clears := func(pair *Pair, step Step) bool {
		later := step.Generation > failure.Generation && step.Origin >= failure.Origin
		return later && step.ran() && step.Release == failure.Release && !pair.doubts(step)
	}
	own := l.Pair(failure.Cluster, app.Name)
	for step := range l.past(own) {
		if clears(own, step) {
			return true
		} else if step.Generation <= failure.Generation {
			break
		}
	}
	return slices.ContainsFunc(slices.Collect(l.pairsOf(app)), func(pair *Pair) bool { return clears(pair, pair.Steps[0]) })
}

// Spared reports whether a failed deploy had yet to be let out to a cluster, before some generation.
func (l *Ledger) Spared(cluster, app string, failure Failure, before uint64) bool {
	own, _ := l.Step(cluster, app, failure.Generation)
	last, _ := l.StepBefore(cluster, app, before)
	wanted := last.Origin == failure.Origin || last.Origin > failure.Origin && last.Release == failure.Release
	tried := own.ran() || own.Outcome.State == message.Failed
	return !tried && (!wanted || last.HeldBack())
}
