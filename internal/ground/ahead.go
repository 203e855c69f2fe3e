package ground

import (
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ahead"
	"lodestar/internal/ground/planner"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// aheadPace is the pause after telling each pair of a canary's release. A deploy to one of
// 2,000 sites costs the ground as much as one to all, so only so many a day are followed up.
const aheadPace = 2 * time.Second

// prospects tells the planner which releases each pair may be sent ahead: the builds
// that operators have named for it, and that of its app's newest generation.
type prospects struct {
	ledger *ledger.Ledger
	expect func(planner.Expectation)
	stock  *stock
	// installs has, by cluster, the apps that it has no pair of, and whose builds the planner has been told of.
	installs map[string]map[string]bool
	apps     map[string]*trial
	// due are the apps whose other pairs have yet to hear of their newest generation. pace runs next after a pause.
	due     []string
	pace    func(time.Duration)
	pausing bool
}

// trial is an app's newest generation, as it bears on the clusters that it left out.
type trial struct {
	generation uint64
	due        bool
	// sending holds the clusters whose last Prospect had a release.
	sending map[string]bool

	// The rest is read only once some pair needs it.
	read  bool
	saved int64
	// never is set if nothing of the app may be sent ahead, and deployer has the rights of whoever saved it.
	never    bool
	deployer api.Caller
	// canaries has a step of each of its releases, with the processors that it was for.
	canaries []canary
	// halted holds the clusters where it has failed or been paused.
	halted map[string]bool
}

type canary struct {
	ledger.Step
	architectures spec.Architectures
}

func newProspects(g *Ground) *prospects {
	p := &prospects{ledger: g.ledger, expect: g.planner.Expect, stock: newStock(g), installs: map[string]map[string]bool{}, apps: map[string]*trial{}}
	p.pace = loop.NewAlarm(g.loop, p.next).Within
	return p
}

// update follows a change to a pair. Whatever stops the sending takes effect at once.
func (p *prospects) update(pair *ledger.Pair) {
	if message.Public(pair.App) {
		return // Its patches have no key to keep back.
	}
	t := p.trialOf(pair.App)
	if step := pair.Newest(); t.read && step.Generation == t.generation && t.halted[pair.Cluster] != halts(step) {
		delete(t.halted, pair.Cluster)
		if halts(step) {
			t.halted[pair.Cluster] = true
		}
		p.enqueue(pair.App, t)
	}
	p.tell(pair, t)
	if len(t.sending) > 0 && p.load(pair.App, t).stopped() {
		for _, cluster := range slices.Sorted(maps.Keys(t.sending)) {
			delete(t.sending, cluster)
			if p.ledger.Pair(cluster, pair.App) != nil {
				p.tell(p.ledger.Pair(cluster, pair.App), t)
			}
		}
	}
}

func halts(step ledger.Step) bool {
	return step.Action != api.Deploy || step.Paused || step.Outcome.State == message.Failed
}

func (t *trial) stopped() bool { return t.never || len(t.halted) > 0 }

func (p *prospects) trialOf(app string) *trial {
	t := p.apps[app]
	if t == nil {
		t = &trial{sending: map[string]bool{}}
		p.apps[app] = t
	}
	if newest := p.ledger.App(app).Newest; t.generation != newest {
		*t = trial{generation: newest, due: t.due, sending: t.sending}
		p.enqueue(app, t)
	}
	return t
}

func (p *prospects) enqueue(app string, t *trial) {
	if !t.due {
		t.due, p.due = true, append(p.due, app)
	}
	if !p.pausing {
		p.pausing = true
		p.pace(aheadPace)
	}
}

// next tells the pairs of the app that has waited longest, passing over those apps that have left no cluster out.
func (p *prospects) next() {
	told := 0
	for looked := 0; len(p.due) > 0 && told == 0 && looked < pairsASlice; p.due = p.due[1:] {
		if p.ledger.App(p.due[0]) == nil { // The ledger has gone back.
			delete(p.apps, p.due[0])
			continue
		}
		t := p.trialOf(p.due[0])
		t.due = false
		behind, all := p.ledger.PairsBehind(p.due[0], t.generation)
		for _, pair := range behind {
			p.tell(pair, t)
		}
		looked, told = looked+all, len(behind)
	}
	p.pausing = told+len(p.due) > 0
	if p.pausing {
		p.pace(time.Duration(told) * aheadPace)
	}
}

func (p *prospects) tell(pair *ledger.Pair, t *trial) {
	prospect := p.of(pair, t)
	delete(t.sending, pair.Cluster)
	if !prospect.Release.IsZero() {
		t.sending[pair.Cluster] = true
	}
	expected := p.named(pair.Cluster, pair.App)
	if !slices.ContainsFunc(expected.Prospects, func(named planner.Prospect) bool { return named.Release == prospect.Release }) && prospect.Until != 0 {
		expected.Prospects = append(expected.Prospects, prospect)
	}
	p.expect(expected)
}

// named has the builds that operators have had sent to a cluster.
func (p *prospects) named(name, app string) planner.Expectation {
	cluster, _ := p.ledger.Fleet().Cluster(name)
	expected := planner.Expectation{Cluster: p.ledger.Fleet().Node(name), App: app}
	var reads version.Number
	if site := p.ledger.Site(name); site != nil {
		reads = version.Number(site.Report.PatchFormat)
	}
	expected.Format = patchFormat(reads, true)
	for _, build := range p.stock.builds[app] {
		if build.IsFor(cluster.Node) && cluster.SendAhead != spec.Never {
			expected.Prospects = append(expected.Prospects, planner.Prospect{Release: build.Release, Size: build.Size, Version: build.Version, Named: build.Since, Until: build.Until()})
		}
	}
	return expected
}

// reread takes up an app's builds, and names the clusters whose own have changed. The follower
// has those told after their demands, or a build that is deployed would be recalled in between.
func (p *prospects) reread(app string) []string {
	return p.namesOf(p.stock.replace(app, ledger.BuildsAhead(p.ledger, app)))
}

// rereadAll is for a ledger in which anything may have changed. It names every cluster that has or had a build.
func (p *prospects) rereadAll() []string {
	return append(p.namesOf(p.stock.replaceAll(maps.Collect(ledger.AllBuildsAhead(p.ledger)))), slices.Collect(maps.Keys(p.installs))...)
}

func (p *prospects) namesOf(nodes []contact.Node) (names []string) {
	for _, node := range nodes {
		if name := p.ledger.Fleet().Name(node); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// updateInstalls is update for the apps that a cluster has never had.
func (p *prospects) updateInstalls(cluster string, work *siteWork) {
	apps := slices.Collect(maps.Keys(work.apps))
	if work.whole {
		apps = slices.AppendSeq(slices.AppendSeq(apps, maps.Keys(p.installs[cluster])), maps.Keys(p.stock.builds))
	}
	slices.Sort(apps)
	for _, app := range slices.Compact(apps) {
		told := p.installs[cluster][app]
		delete(p.installs[cluster], app)
		if p.ledger.Pair(cluster, app) != nil {
			continue
		}
		expected := p.named(cluster, app)
		if len(expected.Prospects) > 0 {
			if p.installs[cluster] == nil {
				p.installs[cluster] = map[string]bool{}
			}
			p.installs[cluster][app] = true
		}
		if told || len(expected.Prospects) > 0 {
			p.expect(expected)
		}
	}
	if len(p.installs[cluster]) == 0 {
		delete(p.installs, cluster)
	}
}

func (p *prospects) of(pair *ledger.Pair, t *trial) planner.Prospect {
	fleet := p.ledger.Fleet()
	if own := pair.Newest(); own.Generation >= t.generation || own.Removes() {
		return planner.Prospect{}
	}
	if cluster, _ := fleet.Cluster(pair.Cluster); cluster.SendAhead == spec.Never {
		return planner.Prospect{}
	}
	p.load(pair.App, t)
	if t.never || !t.deployer.May(api.Deployer, pair.App, pair.Cluster) {
		return planner.Prospect{}
	}
	prospect := planner.Prospect{Until: t.saved + ahead.Life}
	// Several releases for the same processors were made for their own clusters, and say nothing of this one's.
	alike := slices.DeleteFunc(slices.Clone(t.canaries), func(c canary) bool { return c.architectures != pair.Site().Report.Architectures })
	if !t.stopped() && len(alike) == 1 {
		prospect.Release, prospect.Size, prospect.Version = alike[0].Release, alike[0].Size, alike[0].Version
	}
	return prospect
}

func (p *prospects) load(app string, t *trial) *trial {
	if t.read {
		return t
	}
	generation, _ := p.ledger.Generation(app, t.generation)
	t.read, t.saved, t.halted = true, generation.Saved, map[string]bool{}
	t.never = generation.Spec.Rollout.SendAhead == spec.Never || len(generation.Reach) == 0
	t.deployer = api.Caller{Grants: []api.Grant{{Role: api.Deployer, Clusters: generation.Reach}}}
	for _, cluster := range generation.Clusters {
		pair := p.ledger.Pair(cluster, app)
		if pair == nil || pair.Newest().Generation != t.generation {
			continue
		}
		next := canary{pair.Newest(), pair.Site().Report.Architectures}
		if halts(next.Step) {
			t.halted[cluster] = true
		}
		if !slices.ContainsFunc(t.canaries, func(c canary) bool { return c.Release == next.Release && c.architectures == next.architectures }) {
			t.canaries = append(t.canaries, next)
		}
	}
	return t
}

// unpromised is what the ledger has not promised of a cluster's quota.
func (g *Ground) unpromised(node contact.Node) int64 {
	name := g.ledger.Fleet().Name(node)
	cluster, known := g.ledger.Fleet().Cluster(name)
	if site := g.ledger.Site(name); known && site != nil {
		return int64(cluster.Quota) - site.Used()
	}
	return int64(cluster.Quota)
}

func (g *Ground) sentAhead(clusters []contact.Node, app string) (all []planner.Ahead) {
	for _, cluster := range clusters {
		all = append(all, g.planner.Ahead(cluster, app)...)
	}
	return all
}
