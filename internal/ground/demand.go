package ground

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// demands tells the planner of each change in what a pair needs or holds.
type demands struct {
	ledger *ledger.Ledger
	set    func(planner.Demand)
	// told is by cluster. timed are the pairs whose demands rest on the time, or on the plan.
	told  map[string]toldSite
	timed map[ledger.Change]bool
	clock clock
	// nowhere is retention.nowhere.
	nowhere map[digest.Sum]bool
	// reviewAt has review called by some time.
	reviewAt func(time.Time)
}

// toldSite has the apps that the planner knows of at one cluster. Only a timed one's demand is ever read again, so the others are nil.
type toldSite struct {
	node contact.Node
	apps map[string]*told
}

// told is a pair's last demand, and what it was made from.
type told struct {
	planner.Demand
	generation, report uint64
	rewrites           int
	// postponed is set if later steps have been left out since.
	postponed bool
	// yields is as yieldWhileFrozen gave it.
	yields time.Time
}

// review takes up what has been deferred for long enough.
func (d *demands) review() {
	for _, key := range slices.SortedFunc(maps.Keys(d.timed), ledger.Change.Compare) {
		switch last := d.told[key.Cluster].apps[key.App]; {
		// One that is further off than any delay may have been set by a clock that was ahead.
		case last.postponed && last.Until.After(d.clock.Now()) && last.Until.Sub(d.clock.Now()) <= mostBatchDelay:
			d.reviewAt(last.Until)
		case !last.Until.IsZero(), !last.yields.IsZero():
			d.tell(key)
		}
	}
}

// replan makes again each demand that rests on when things arrive. The node takes up a contact
// plan after the ledger does, so the ledger's change was judged by the old one.
func (d *demands) replan() {
	for _, key := range slices.SortedFunc(maps.Keys(d.timed), ledger.Change.Compare) {
		d.tell(key)
	}
}

// forgetGone takes back the demands of a cluster's pairs that the ledger no longer has.
func (d *demands) forgetGone(cluster string) {
	site := d.told[cluster]
	for _, app := range slices.Sorted(maps.Keys(site.apps)) {
		if d.ledger.Pair(cluster, app) == nil {
			d.set(planner.Demand{Cluster: site.node, App: app})
			delete(site.apps, app)
			delete(d.timed, ledger.Change{Cluster: cluster, App: app})
		}
	}
}

// update may postpone a demand only if the pair alone has changed.
func (d *demands) update(pair *ledger.Pair, alone bool) {
	if pair.Cluster == spec.GroundName {
		return // it has its releases already
	}
	if last := d.told[pair.Cluster].apps[pair.App]; alone && last != nil && d.postpone(pair, last) {
		d.hand(pair, *last)
	} else {
		d.tell(ledger.Change{Cluster: pair.Cluster, App: pair.App})
	}
}

// tell makes a pair's demand anew.
func (d *demands) tell(key ledger.Change) {
	if pair := d.ledger.Pair(key.Cluster, key.App); pair != nil {
		next := told{Demand: d.of(pair), generation: pair.Newest().Generation, report: pair.Site().Report.Index, rewrites: pair.Rewrites()}
		next.yields = d.yieldWhileFrozen(pair, &next.Demand)
		d.hand(pair, next)
	}
}

func (d *demands) hand(pair *ledger.Pair, next told) {
	apps := d.told[pair.Cluster].apps
	if apps == nil {
		apps = map[string]*told{}
	}
	d.told[pair.Cluster], apps[pair.App] = toldSite{next.Cluster, apps}, nil
	if !next.Until.IsZero() {
		d.reviewAt(next.Until)
	}
	key := ledger.Change{Cluster: pair.Cluster, App: pair.App}
	delete(d.timed, key)
	if !next.Until.IsZero() || pair.CarriedUntil != 0 || len(pair.Steps) > mostUndeferred {
		d.timed[key] = true
	}
	if !next.yields.IsZero() {
		d.timed[key] = true
		d.reviewAt(next.yields)
	}
	if d.timed[key] {
		apps[pair.App] = new(next)
	}
	d.set(next.Demand)
}

func (d *demands) of(pair *ledger.Pair) planner.Demand {
	demand := planner.Demand{Cluster: d.ledger.Fleet().Node(pair.Cluster), App: pair.App, Keep: pair.Newest().Keep}
	demand.Encrypted = !message.Public(pair.App)
	demand.Format = patchFormat(version.Number(pair.Site().Report.PatchFormat), demand.Encrypted)
	courier, doomed := d.ledger.Courier(pair, d.clock), pair.Doomed()
	d.addIntents(&demand, pair, courier)
	if courier.Base {
		demand.Carried, demand.CarriedUntil = courier.Releases, pair.CarriedUntil
	}
	for _, holding := range pair.Holdings {
		if !doomed && pair.Stays(holding) || slices.Contains(demand.Carried, holding.Release) {
			demand.Held = append(demand.Held, holding.Release)
		}
		if holding.Whole && !doomed && pair.Recalls(holding.Release) && !slices.Contains(demand.Carried, holding.Release) {
			demand.Recalled = append(demand.Recalled, holding.Release)
		}
	}
	if good, lost := d.ledger.LostGood(pair); lost {
		demand.Intents = append(demand.Intents, planner.Intent{Release: good.Release, Priority: good.Priority, Saved: api.Unix(good.Saved), Needed: true, Open: true})
	}
	for _, damage := range pair.Site().Report.Damage {
		if _, held := pair.Holding(damage.Release); held || damage.Release.Short() == pair.Reported().Release {
			demand.Damaged = append(demand.Damaged, damage)
		}
	}
	d.addMissing(&demand, pair)
	return demand
}

// addMissing puts first each release that the cluster needs now, and that no intent asks for.
// Later patches wait for those, so it leaves out any that the ground has lost as well.
func (d *demands) addMissing(demand *planner.Demand, pair *ledger.Pair) {
	for _, step := range d.ledger.Missing(pair) {
		asked := slices.ContainsFunc(demand.Intents, func(i planner.Intent) bool {
			return i.Needed && i.Release == step.Release && i.Generation <= pair.Reported().Generation
		})
		if asked || d.nowhere[step.Release] || !d.ledger.Keeps(d.ledger.App(pair.App), step.Release) {
			continue
		}
		demand.Team = cmp.Or(demand.Team, step.Team)
		demand.Intents = slices.Insert(demand.Intents, 0, planner.Intent{
			Release: step.Release, Priority: message.Urgent, Saved: api.Unix(step.Saved), Size: step.Size, Needed: true, Open: true, Rollback: true,
		})
	}
}

// lendsFor is how long a superseded intent passes on its urgency. After a winter,
// nearly every app would otherwise be as urgent as today's fix.
const lendsFor = 14 * 24 * 60 * 60

// lend gives the priority of a step that needs no bytes to the required one that it waits for.
func lend(intents []planner.Intent, step ledger.Step) {
	if at := slices.IndexFunc(intents, func(i planner.Intent) bool { return i.Generation == step.After && i.Needed }); at >= 0 {
		intents[at].Priority = min(intents[at].Priority, step.Priority)
	}
}

func (d *demands) addIntents(demand *planner.Demand, pair *ledger.Pair, courier ledger.Courier) {
	needed, removal := pair.Shipped(), pair.LastRemoval()
	holdings := make(map[digest.Sum]ledger.Holding, len(pair.Holdings))
	for _, holding := range pair.Holdings {
		holdings[holding.Release] = holding
		if holding.Gone && !holding.Release.IsZero() {
			demand.Gone = append(demand.Gone, holding.Release)
		}
	}
	wait, now := d.deferralOf(pair), pair.Newest().Saved
	demand.Batched, demand.Passed = wait.batched, max(removal, pair.Reported().Generation)
	demand.Intents = make([]planner.Intent, 0, len(pair.Steps))
	// What is left out adds its bytes to the next intent.
	var work depot.Work
	for i, step := range pair.Steps {
		need, open := step.Among(needed) || pair.Regains(step), pair.Open(step)
		if step.Release.IsZero() && open && !step.Removes() {
			lend(demand.Intents, step)
		}
		if step.Release.IsZero() || (step.Generation < removal && !need) {
			continue
		}
		if pair.Misfits(step) && !need {
			continue
		}
		if i > 0 && pair.Misfits(pair.Steps[i-1]) { // the urgent change waits for this one
			step.Priority = min(step.Priority, pair.Steps[i-1].Priority)
		}
		holding, held := holdings[step.Release]
		work = work.Then(depot.Work{Changed: holding.Added, Guess: cmp.Or(holding.Guess, holding.Added), Makeup: holding.Makeup}, step.Size)
		if !courier.Base && slices.Contains(courier.Releases, step.Release) {
			continue
		}
		if !need && now-step.Saved > lendsFor {
			step.Priority = max(step.Priority, message.Routine)
		}
		inBatch := wait.batched && step.Action == api.Deploy && step.Priority != message.Urgent && !step.Required && !pair.EndsBatch(i) &&
			(!need || i == len(pair.Steps)-1 && !wait.until.IsZero())
		intent := planner.Intent{
			Generation: step.Generation, Release: step.Release, Priority: step.Priority, Saved: api.Unix(step.Saved), Needed: need, Open: open,
			Rollback: step.Action != api.Deploy, Hotfix: step.Hotfix != nil, Size: step.Size, Work: work, Shortcut: holding.Shortcut, AfterGap: wait.batched || pair.FollowsGap(i),
		}
		if open && (wait.all || inBatch) {
			if need {
				demand.Until, demand.Deferred = wait.until, work.Guess
			}
			if inBatch && held && !holding.Gone {
				demand.Skipped = append(demand.Skipped, intent)
			}
			continue
		}
		if !held {
			demand.Gone = append(demand.Gone, step.Release)
		}
		demand.Team, demand.Intents, work = step.Team, append(demand.Intents, intent), depot.Work{}
	}
}

// deployed is the planner's Config.Deployed.
func (g *Ground) deployed(cluster contact.Node, app string, above uint64) iter.Seq2[uint64, digest.Sum] {
	return g.ledger.ReleasesAbove(g.ledger.Fleet().Name(cluster), app, above)
}

// decodeCores gives the planner's Config.DecodeCores.
func decodeCores(book *ledger.Ledger) func(contact.Node) int {
	return func(cluster contact.Node) int {
		if site := book.Site(book.Fleet().Name(cluster)); site != nil {
			return site.Report.Equipment.DecodeCores
		}
		return 0
	}
}
