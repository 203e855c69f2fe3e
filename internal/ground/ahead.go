package ground

import (
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const (
	// aheadFor is how many seconds after a deploy its release is sent ahead, and kept.
	aheadFor = 14 * 24 * 60 * 60
	// aheadPace is the pause after telling each pair of a new release. A deploy to one of
	// 2,000 sites costs the ground as much as one to all, so only so many a day are followed up.
	aheadPace = 2 * time.Second
)

// prospects tells the planner which release each pair may be sent ahead: that of its app's newest generation.
type prospects struct {
	ledger *ledger.Ledger
	expect func(contact.Node, string, planner.Prospect)
	apps   map[string]*trial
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
	p := &prospects{ledger: g.ledger, expect: g.planner.Expect, apps: map[string]*trial{}}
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
		for _, pair := range p.ledger.PairsOf(p.due[0]) {
			looked++
			if pair.Newest().Generation < t.generation {
				p.tell(pair, t)
				told++
			}
		}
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
	p.expect(p.ledger.Fleet().Node(pair.Cluster), pair.App, prospect)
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
	prospect := planner.Prospect{Until: t.saved + aheadFor}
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
	return 0
}

func (g *Ground) sentAhead(clusters []contact.Node, app string) (all []planner.Ahead) {
	for _, cluster := range clusters {
		all = append(all, g.planner.Ahead(cluster, app)...)
	}
	return all
}
