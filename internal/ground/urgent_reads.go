package ground

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/loop"
)

// After a release to all of a wide fleet, the next snapshot takes seconds, and the board as long again. Whoever waits for
// an urgent generation on a few clusters need not wait for either: the loop answers, from the ledger itself.

// mostAnsweredOnLoop is for each second of wall time. Further questions wait for a snapshot, so that no crowd of them holds up a command.
const mostAnsweredOnLoop = 50

// loopAnswers counts those of the second that ends at until.
type loopAnswers struct {
	until time.Time
	count int
}

func (a *loopAnswers) admit(l loop.Loop) bool {
	if now := l.Now(); !now.Before(a.until) {
		*a = loopAnswers{until: now.Add(loop.Wall(l, time.Second))}
	}
	a.count++
	return a.count <= mostAnsweredOnLoop
}

// UrgentRows reports whether a query names a few clusters of a wide fleet, of which some want an urgent generation.
// One that names none has every site read.
func UrgentRows(g *Ground, query api.Query) bool {
	clusters := query.Targets.Clusters
	return g.ledger.SiteCount() > g.decider.wide && len(clusters) <= mostDescribedOnLoop && slices.ContainsFunc(clusters, func(cluster string) bool {
		pair := g.ledger.Pair(cluster, query.App)
		return pair != nil && pair.Newest().Priority == api.Urgent
	})
}

// ReadRows is Read for a question about the rows of a query.
func ReadRows[T any](g *Ground, caller api.Caller, query api.Query, question func(status.View) (T, error), done func(T, error)) {
	readSoon(g, caller, func() bool { return UrgentRows(g, query) }, question, done)
}

// ReadHistory is Read for a page of an app's generations.
func ReadHistory(g *Ground, caller api.Caller, app string, page api.Page, done func([]api.Generation, error)) {
	isUrgent := func() bool {
		known := g.ledger.App(app)
		if known == nil || page.Limit != 1 || g.ledger.SiteCount() <= g.decider.wide {
			return false
		}
		generation, _ := g.ledger.Generation(app, cmp.Or(page.From, known.Newest))
		return isUrgentAndFew(generation, caller, app)
	}
	readSoon(g, caller, isUrgent, func(view status.View) ([]api.Generation, error) { return view.History(app, page) }, done)
}

// isUrgentAndFew is false if the caller would be shown an earlier generation in its place, which may be wide.
func isUrgentAndFew(generation ledger.Generation, caller api.Caller, app string) bool {
	sees := func(cluster string) bool { return caller.May(api.Viewer, app, cluster) }
	return generation.Priority == api.Urgent && len(generation.Clusters) <= mostDescribedOnLoop && slices.ContainsFunc(generation.Clusters, sees)
}

// readSoon answers on the loop if isUrgent holds once this replica is current.
func readSoon[T any](g *Ground, caller api.Caller, isUrgent func() bool, question func(status.View) (T, error), done func(T, error)) {
	g.read(func(err error) {
		var none T
		switch {
		case err != nil:
			done(none, err)
		case isUrgent() && g.readers.onLoop.admit(g.loop):
			done(answer(g.loop, g.view.For(caller), question))
		case g.readers.waiting() >= mostQuestions:
			done(none, g.gate.overloaded("takes no more questions"))
		default:
			glance(g, caller, question, done)
		}
	})
}
