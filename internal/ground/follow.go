package ground

import (
	"maps"
	"slices"

	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/agenda"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// pairsASlice bounds one turn of following the ledger.
const pairsASlice = 256

// The ranks of a site whose pairs have changed.
const (
	// rankPrompt is for a change that fits in one slice, which so passes any release to all sites.
	rankPrompt = iota
	rankUrgent
	rankOrdinary
	// rankIdle is for a change to everything, most of which changes nothing.
	rankIdle
)

// follower brings the planner, the depot and the leader's node up to date with the ledger.
// It takes a site at a time, since a shipment is made from all of a site's demands.
type follower struct {
	g       *Ground
	agenda  *agenda.Agenda[string]
	pending map[string]*siteWork
	// offered holds, on every replica, each site's apps that have intents to send, and the best of
	// their priorities. A new leader need look at no other pair.
	offered map[string]map[string]message.Priority
	// unread counts the pending sites of which the planner has never been told.
	unread int
	// pairs counts the pending apps of all sites.
	pairs int
	// aftermath has, by site, the changes that are put off while reports wait. later lists those sites.
	aftermath map[string][]ledger.Change
	later     *putOff[string]
}

// siteWork is what has changed at one site.
type siteWork struct {
	// record is set if the site's own has, and whole if any pair may have.
	record, whole bool
	apps          map[string]bool
	// afresh has every intent made again, and repost those of the offered apps alone.
	afresh, repost bool
	unread         bool
	// prompt is set if it has passed the others, and so comes alone.
	prompt bool
}

func newFollower(g *Ground) *follower {
	f := &follower{g: g, pending: map[string]*siteWork{}, offered: map[string]map[string]message.Priority{}}
	f.agenda = agenda.New(g.loop, pairsASlice, f.work)
	f.agenda.Group = func(cluster string) uint64 {
		return custody.RegionNumber(g.config.Node, g.ledger.Fleet().Node(cluster))
	}
	f.aftermath, f.later = map[string][]ledger.Change{}, newPutOff(g.loop, f.reportsWait, func(clusters []string) {
		for _, cluster := range clusters {
			if f.aftermath[cluster] != nil {
				f.workAt(cluster, rankIdle)
			}
		}
	})
	return f
}

func (f *follower) reportsWait() bool { return f.g.inbox.age() > loop.Wall(f.g.loop, strainedAfter) }

// isAftermath reports whether nobody waits for what follows from a change: a site has reported, or a pair has settled.
func (f *follower) isAftermath(change ledger.Change) bool {
	if f.pending[change.Cluster] != nil {
		return false
	}
	pair := f.g.ledger.Pair(change.Cluster, change.App)
	return change.Heard || pair != nil && len(pair.Steps) == 1 && pair.Steps[0].Settled() && len(f.g.ledger.Missing(pair)) == 0
}

func (f *follower) workAt(cluster string, rank int) *siteWork {
	if f.pending[cluster] == nil {
		f.pending[cluster] = &siteWork{apps: map[string]bool{}}
	}
	f.agenda.Add(cluster, rank)
	f.pending[cluster].prompt = f.pending[cluster].prompt || rank == rankPrompt
	for _, change := range f.aftermath[cluster] {
		f.note(f.pending[cluster], change)
	}
	delete(f.aftermath, cluster)
	return f.pending[cluster]
}

// add takes changes as ledger.Widest gives them.
func (f *follower) add(changes []ledger.Change) {
	behind := f.reportsWait()
	for _, change := range changes {
		if change == (ledger.Change{}) {
			f.addAll()
		}
		if change.IsOfApp() {
			for _, cluster := range f.g.prospects.reread(change.App) {
				f.addApp(f.workAt(cluster, rankIdle), change.App)
			}
		}
		if change.Cluster == "" {
			f.g.retention.tidy.Within(tidyAfter)
			continue
		}
		if !behind || !f.isAftermath(change) {
			f.note(f.workAt(change.Cluster, f.rank(change, len(changes))), change)
			continue
		}
		if f.aftermath[change.Cluster] == nil {
			f.later.add(change.Cluster)
		}
		f.aftermath[change.Cluster] = append(f.aftermath[change.Cluster], change)
	}
}

func (f *follower) note(work *siteWork, change ledger.Change) {
	if change.App == "" {
		work.record, work.whole = true, work.whole || !change.Heard
	} else {
		f.addApp(work, change.App)
	}
}

func (f *follower) addApp(work *siteWork, app string) {
	if !work.apps[app] {
		work.apps[app] = true
		f.pairs++
	}
}

func (f *follower) rank(change ledger.Change, among int) int {
	if among <= pairsASlice {
		return rankPrompt
	}
	if pair := f.g.ledger.Pair(change.Cluster, change.App); pair != nil && pair.Newest().Priority == message.Urgent && !pair.Confirmed(pair.Newest()) {
		return rankUrgent
	}
	return rankOrdinary
}

// addAll includes the sites that have been retired.
func (f *follower) addAll() {
	f.g.retention.retry()
	names := append(slices.Collect(maps.Keys(f.offered)), f.g.prospects.rereadAll()...)
	for _, site := range f.g.ledger.Sites() {
		names = append(names, site.Name)
	}
	for _, name := range names {
		work := f.workAt(name, rankIdle)
		work.record, work.whole, work.afresh = true, true, true
		if f.offered[name] == nil && !work.unread {
			work.unread = true
			f.unread++
		}
	}
}

// lead has everything posted that the ledger says the sites lack, the urgent intents first.
func (f *follower) lead() {
	for name, apps := range f.offered {
		rank := rankIdle
		for _, priority := range apps {
			rank = min(rank, rankOrdinary)
			if priority == message.Urgent {
				rank = rankUrgent
			}
		}
		work := f.workAt(name, rank)
		work.record, work.repost = true, true
	}
}

func (f *follower) work(cluster string) (cost int) {
	g, work, site := f.g, f.pending[cluster], f.g.ledger.Site(cluster)
	_, drafted := g.outbox.drafts[cluster]
	if wide := len(f.pending) > g.decider.wide && f.g.leading != (message.Stamp{}); wide && !drafted && !work.prompt {
		f.draftAhead(cluster)
	}
	delete(f.pending, cluster)
	f.pairs -= len(work.apps)
	if f.offered[cluster] == nil {
		f.offered[cluster] = map[string]message.Priority{}
	}
	leading, offered := g.leading != (message.Stamp{}), f.offered[cluster]
	pairs := f.changedPairs(cluster, work)
	if work.whole {
		g.demands.forgetGone(cluster)
	}
	for _, pair := range pairs {
		g.demands.update(pair, !work.whole)
		g.prospects.update(pair)
		g.retention.update(pair)
		f.noteOffered(pair)
		work.apps[pair.App] = true
	}
	g.prospects.updateInstalls(cluster, work)
	if work.record {
		g.retention.updateCrates(cluster)
		g.crates.changed(cluster)
	}
	g.retention.fetch()
	g.planner.ReviewRoom(g.ledger.Fleet().Node(cluster))
	held := work.record && site != nil && len(g.ledger.Holds(site)) > 0
	// A pair that has gone is still among the offered, and its intents must be withdrawn.
	for app := range offered {
		wasHeld := work.record && len(g.outbox.offers[ledger.Change{Cluster: cluster, App: app}].held) > 0
		if gone := g.ledger.Pair(cluster, app) == nil; gone || work.repost || held || wasHeld {
			work.apps[app] = true
			if gone {
				delete(offered, app)
			}
		}
	}
	if leading {
		if work.record {
			g.outbox.updateSite(cluster)
		}
		for _, app := range slices.Sorted(maps.Keys(work.apps)) {
			g.outbox.updatePair(ledger.Change{Cluster: cluster, App: app}, work.afresh)
		}
	}
	delete(g.outbox.drafts, cluster)
	if site == nil {
		delete(f.offered, cluster)
	}
	if work.unread {
		g.planner.Finish(g.ledger.Fleet().Node(cluster))
		f.unread--
		if f.unread == 0 {
			g.loop.Post(g.flush)
		}
	}
	return 1 + len(work.apps)
}

// draftAhead encodes the intents of a site and of those that come next, on several cores. Sites are
// also finished out of turn, so it keeps what it has, and drafts no more than a slice will use.
func (f *follower) draftAhead(cluster string) {
	o, clusters, pairs := &f.g.outbox, []string{cluster}, 0
	for _, name := range f.agenda.Next(pairsASlice / 2) {
		_, drafted := o.drafts[name]
		if drafted || pairs >= pairsASlice {
			break
		}
		clusters, pairs = append(clusters, name), pairs+len(f.appsToPost(name))
	}
	drafts := make([][]draft, len(clusters))
	f.g.loop.Each(len(clusters), func(i int) {
		for _, app := range f.appsToPost(clusters[i]) {
			drafts[i] = append(drafts[i], o.draftsOf(ledger.Change{Cluster: clusters[i], App: app})...)
		}
	})
	if o.drafts == nil {
		o.drafts = make(map[string][]draft, len(clusters))
	}
	for i, name := range clusters {
		o.drafts[name] = drafts[i]
	}
}

// appsToPost are a pending site's, in any order.
func (f *follower) appsToPost(cluster string) []string {
	if f.pending[cluster].repost {
		return slices.Collect(maps.Keys(f.offered[cluster]))
	}
	return slices.Collect(maps.Keys(f.pending[cluster].apps))
}

func (f *follower) changedPairs(cluster string, work *siteWork) (pairs []*ledger.Pair) {
	if work.whole {
		return f.g.ledger.Touched(ledger.Change{Cluster: cluster})
	}
	for _, app := range slices.Sorted(maps.Keys(work.apps)) {
		pairs = append(pairs, f.g.ledger.Touched(ledger.Change{Cluster: cluster, App: app})...)
	}
	return pairs
}

// noteOffered always counts the pair of a relay or the ground, which may have a reminder to send.
func (f *follower) noteOffered(pair *ledger.Pair) {
	offered, best := f.offered[pair.Cluster], message.Bulk
	steps := pair.Unsent()
	for _, step := range pair.Steps {
		if len(steps) > 0 && step.Generation >= steps[0].Generation {
			best = min(best, step.Priority)
		}
	}
	delete(offered, pair.App)
	if len(steps) > 0 || pair.Site().RelayOrGround {
		offered[pair.App] = best
	}
}
