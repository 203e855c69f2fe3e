package builds

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// helm is what is known of its upgrade, and helmInstall of its first install.
var helm, helmInstall = depot.Work{Changed: 57e6, Guess: 3e6}, depot.Work{Changed: 63e6, Guess: 10e6}

// ground is three replicas, of which the first leads. Waiter n is on cluster 10+n.
type ground struct {
	*world.World
	replicas [lan.Replicas]*replica
	// plan gives each cluster one contact in every 12 hours.
	plan *contact.Plan
	ways map[contact.Link][]link.Way
	// decodeCores is that of every cluster.
	decodeCores int
	// ran has every order that was begun, and recorded when each patch was.
	ran      []run
	recorded map[string]time.Duration
	// slow and wrong name computers, by address or as "ground/1".
	slow, wrong map[string]bool
	likeness    depot.Likeness
	likenings   int
	// truly has what a release's bytes are, where its order says otherwise.
	truly map[digest.Sum]depot.Work
	// freeAt, unless it is nil, has each computer do one thing at a time, and half of a build's time go to its check.
	freeAt map[string]time.Duration
}

type run struct {
	depot.Order
	on        string
	cancelled bool
	timer     interface{ Stop() }
}

// replica stands in for its own depot, on which each build takes as long as its estimate.
type replica struct {
	depot.Ground
	g       *ground
	index   int
	host    *world.Host
	process *world.Process
	queue   *Queue[int]
	stored  map[digest.Sum]bool
	work    map[digest.Sum]depot.Work
	tell    func(string, depot.Computer)
}

var twoSlots = depot.Computer{Cores: 2, Memory: 4 << 30}

func newGround(t *testing.T, opens, closes time.Duration, rate int64) *ground {
	g := &ground{World: world.New(1), recorded: map[string]time.Duration{}, slow: map[string]bool{}, wrong: map[string]bool{}}
	var contacts []contact.Contact
	for cluster := range contact.Node(100) {
		contacts = append(contacts, contact.Contact{From: 1, To: 10 + cluster, Start: world.Epoch.Add(opens), End: world.Epoch.Add(closes), Rate: rate})
	}
	var err error
	if g.plan, err = contact.NewPlan(contact.Schedule{Contacts: contacts, Period: 12 * time.Hour}); err != nil {
		t.Fatal(err)
	}
	site, work := g.NewSite("ground"), map[digest.Sum]depot.Work{}
	for index := range g.replicas {
		r := &replica{g: g, index: index, stored: map[digest.Sum]bool{}, work: work}
		r.host = site.Add(lan.Replica(index), func(p *world.Process) {
			r.process = p
			r.queue = New(Config[int]{
				Loop: p, Depot: r, Group: r, Links: r, Net: p.Net(), Index: index, KeyFor: func(digest.Sum) message.PatchKey { return message.PatchKey{7} },
				ClusterOf: func(waiter int) contact.Node { return contact.Node(10 + waiter) }, Refresh: func() {}, Built: func(int) {}, Retry: func(digest.Short) {},
				DecodeCores: func(contact.Node) int { return g.decodeCores },
			})
		})
		g.replicas[index] = r
		r.host.Start()
	}
	g.leader().Lead(true)
	g.Run(time.Second)
	return g
}

// newSlowGround has links on which only the best effort pays.
func newSlowGround(t *testing.T) *ground { return newGround(t, 0, 12*time.Hour, 100) }

func (g *ground) leader() *Queue[int] { return g.replicas[0].queue }

func (g *ground) addBuilders(addresses ...string) {
	g.leader().SetBuilders(addresses)
	for _, address := range addresses {
		g.replicas[0].tell(address, depot.Computer{Cores: twoSlots.Cores, Memory: twoSlots.Memory, Checks: true})
	}
}

func upgradeOf(name string) depot.Order {
	return depot.Order{Target: digest.Of([]byte(name)), Base: digest.Sum{1}, KeyFor: func(digest.Sum) message.PatchKey { panic("a replica has its own") }}
}

// want orders an upgrade of Helm on every replica, as the planner would.
func (g *ground) want(waiter int, priority message.Priority) {
	name := fmt.Sprint(waiter)
	g.order(waiter, name, upgradeOf(name), helm, priority)
}

func (g *ground) order(waiter int, name string, order depot.Order, work depot.Work, priority message.Priority) {
	g.replicas[0].work[order.Target] = work
	for _, r := range g.replicas {
		r.queue.Want(waiter, Task{Key: name, Order: order, Work: work, Record: func(built depot.Built, done func(error)) {
			if _, again := g.recorded[name]; again || !r.stored[built.ID] || built.Key.IsZero() != (order.KeyFor == nil) {
				panic(fmt.Sprintf("recording %s: %+v", name, built))
			}
			g.recorded[name] = g.Now()
			done(nil)
		}}, priority)
	}
}

// burst returns how long some routine upgrades take.
func (g *ground) burst(t *testing.T, count int) time.Duration {
	t.Helper()
	began := g.Now()
	for waiter := range count {
		g.want(waiter, message.Routine)
	}
	g.finish(t, count)
	return g.Now() - began
}

func (g *ground) finish(t *testing.T, count int) {
	t.Helper()
	if !g.RunUntil(24*time.Hour, func() bool { return len(g.recorded) == count }) {
		t.Fatalf("only %d of %d were recorded", len(g.recorded), count)
	}
	for _, c := range slices.Concat(g.leader().replicas[:], g.leader().builders) {
		if c.load != 0 || c.urgentLoad != 0 {
			t.Errorf("%s is left with a load of %d", c.name(), c.load)
		}
	}
}

func (r *replica) Computer() depot.Computer { return twoSlots }
func (r *replica) NoteStored(error)         {}
func (r *replica) NoteStuck(bool)           {}
func (r *replica) Now() time.Time           { return r.process.Now() }
func (r *replica) Plan() *contact.Plan      { return r.g.plan }

func (r *replica) Survey(contact.Link) (contact.Survey, bool) { return contact.Survey{}, false }

func (r *replica) Ways() *custody.Ways { return &custody.Ways{Of: r.g.ways} }

func (r *replica) WatchBuilders(_ []string, tell func(string, depot.Computer)) { r.tell = tell }

func (r *replica) Route(to contact.Node, leaving time.Time) []schedule.Hop {
	window, _ := r.g.plan.Next(1, to, leaving)
	return []schedule.Hop{{From: 1, To: to, Leaves: later(leaving, window.Start), Arrives: later(leaving, window.Start)}}
}

func (r *replica) Estimate(order depot.Order, work depot.Work) depot.Estimate {
	return cost.Of(order, work).Estimate(twoSlots.Cores, 1)
}

func (r *replica) Liken(_ depot.Order, done func(depot.Likeness)) {
	r.g.likenings++
	r.process.After(time.Second, func() { done(r.g.likeness) })
}

func (r *replica) HasPatch(digest.Sum) bool { return false }

func (r *replica) FetchPatch(id digest.Sum, done func(error)) {
	r.process.Post(func() {
		r.stored[id] = true
		done(nil)
	})
}

type job struct {
	g  *ground
	at int
}

func (j job) Hurry() { j.g.ran[j.at].Urgent = true }

func (j job) Cancel() {
	j.g.ran[j.at].cancelled = true
	j.g.ran[j.at].timer.Stop()
}

func (r *replica) Build(order depot.Order, done func(depot.Built, error)) depot.Job {
	on, failure := fmt.Sprint("ground/", r.index), errors.New("its disk is failing")
	if order.Builder != "" {
		on, failure = order.Builder, depot.ErrBuilder
	}
	takes := r.Estimate(order, cmp.Or(r.g.truly[order.Target], r.work[order.Target])).Make
	if r.g.slow[on] {
		takes *= 1000
	}
	finish := func() {
		if r.g.wrong[on] {
			done(depot.Built{}, failure)
			return
		}
		built := depot.Built{Patch: message.Patch{ID: order.Target, Target: order.Target.Short(), Size: 1}}
		if r.stored[built.ID] = true; order.KeyFor != nil {
			built.Key = order.KeyFor(built.ID)
		}
		if r.g.wrong[order.Checker] {
			built.CheckerFault = "it refused a good patch"
		}
		done(built, nil)
	}
	if r.g.freeAt != nil {
		half, checked := takes/2, finish
		inTurn := func(on string) time.Duration {
			r.g.freeAt[on] = max(r.g.freeAt[on], r.g.Now()) + half
			return r.g.freeAt[on] - r.g.Now()
		}
		takes, finish = inTurn(on), func() {
			if order.Builder != "" {
				order.Made()
			}
			r.process.After(inTurn(cmp.Or(order.Checker, fmt.Sprint("ground/", r.index))), checked)
		}
	}
	r.g.ran = append(r.g.ran, run{Order: order, on: on, timer: r.process.After(takes, finish)})
	return job{r.g, len(r.g.ran) - 1}
}

func (g *ground) ranOn(computer string) (count int) {
	for _, r := range g.ran {
		if r.on == computer {
			count++
		}
	}
	return count
}
