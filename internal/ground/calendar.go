package ground

import (
	"slices"
	"strconv"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/ground/status"
	"lodestar/internal/protocol/message"
)

// thawLead is how long before the last contact of a freeze a release has its own priority again.
const thawLead = 24 * time.Hour

// Freeze saves a freeze, or lifts one.
func (g *Ground) Freeze(caller api.Caller, freezing api.Freezing, done func([]api.Freeze, error)) {
	g.operate(caller, ledger.Command{Request: ledger.NewRequest(caller, freezing.RequestID, freezing), Freeze: &freezing}, func(version uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		describe(g, caller, len(g.ledger.CalendarEdit(version).Clusters), func(view status.View) ([]api.Freeze, error) { return view.CalendarEdit(version), nil }, done)
	})
}

// calendar is the notice of a site's, until that has reported it.
func (o *outbox) calendar(site *ledger.Site) []notice {
	if !site.LacksCalendar() {
		return nil
	}
	// A carried notice has the lowest stamp of its term, so only in a slot of its own is a version news.
	key := strconv.FormatUint(site.Calendar().Version, 10)
	return []notice{{slot{message.KindCalendar, o.ledger.Fleet().Node(site.Name), key}, site.Calendar()}}
}

// yieldWhileFrozen has routine releases travel as bulk while a freeze keeps them from beginning, so
// that other sites' go first. It returns when to look again, or zero if nothing yields.
func (d *demands) yieldWhileFrozen(pair *ledger.Pair, demand *planner.Demand) (review time.Time) {
	if d.clock == nil || len(pair.Site().Calendar().Freezes) == 0 {
		return review
	}
	fleet, now := d.ledger.Fleet(), d.clock.Now()
	thaw, _ := pair.Site().Calendar().Admits(now, message.Work{}, 0)
	mayRun := func(step ledger.Step) bool {
		return pair.Open(step) && (step.BreaksFreeze || step.Settled() || pair.Begun(step))
	}
	if thaw.Sub(now) < thawLead || slices.ContainsFunc(pair.Steps, mayRun) {
		return review
	}
	review = now.Truncate(reviewGap).Add(reviewGap)
	if arrives, planned := d.clock.Arrival(fleet.Spec.Ground.Node, fleet.Node(pair.Cluster), review.Add(thawLead)); !planned || arrives.After(thaw) {
		return time.Time{}
	}
	for i, intent := range demand.Intents {
		if intent.Priority == message.Routine && intent.Generation > pair.Reported().Generation {
			demand.Intents[i].Priority = message.Bulk
		}
	}
	return review
}
