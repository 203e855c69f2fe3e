// Package score checks a run's record against the promises, and measures how
// late each release was. It knows only the scenario and what the lab witnessed.
package score

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// Allowances, in seconds.
const (
	rounding   = 2   // by which an event may precede its floor
	noticing   = 60  // for a change on a LAN to be noticed
	wallNotice = 10  // the same on real processes, in wall time, on top
	replacing  = 900 // for a missing replica to be replaced, once noticed
)

// never is the time of something that did not happen.
var never = math.Inf(1)

// Promise is what a finding goes against.
type Promise string

// The five promises, and three further things that a run must get right.
const (
	Saved        Promise = "saved"
	Ordered      Promise = "ordered"
	Whole        Promise = "whole"
	Honest       Promise = "honest"
	NeverDropped Promise = "never dropped"
	// Available is that apps keep their replicas during rollouts and faults.
	Available Promise = "available"
	// Possible is that the record fits the links and the relays' storage.
	Possible Promise = "possible"
	// Budget is that no bearer or carrier carries more than its own, and no carrier is given more than its rate.
	Budget Promise = "budget"
	// Unasked is that a release is sent ahead only where it may be, and cannot be read there.
	Unasked Promise = "unasked"
)

// Finding is one broken promise.
type Finding struct {
	Promise Promise `json:"promise"`
	Text    string  `json:"text"`
}

func (f Finding) String() string { return string(f.Promise) + ": " + f.Text }

// Pair is a healthy deploy or a rollback, and one of its clusters. Its times
// are seconds since the start, and infinite for what never happened.
type Pair struct {
	Op         *scenario.Op
	Cluster    string
	Generation uint64
	Floor      float64 // when a zero-byte message could have arrived; unless it is urgent, over free links if there are any
	Done       float64 // when it, or a permitted newer generation, had settled
	Began      float64 // the first hook or start of the generation that settled
	// Skipped is set if a newer generation ran in its place.
	Skipped bool
	// StatusLateness is how long after the earliest possible report it was shown.
	StatusLateness float64
}

// Lateness is how many seconds after its floor the pair was done.
func (p Pair) Lateness() float64 {
	if p.Done == never {
		return never
	}
	return max(0, p.Done-p.Floor)
}

// Wait is how many seconds after its op the pair was done.
func (p Pair) Wait() float64 { return max(0, p.Done-p.Op.At.Seconds()) }

// Result is the verdict on a run, and its figures.
type Result struct {
	Scenario string
	Run      record.Event
	Broken   []Finding
	Pairs    []Pair
	// Saves has the seconds from each op to its answer.
	Saves     []float64
	LinkBytes int64
	// PaidBytes crossed metered links, or bearers with a price, which came to Cost.
	PaidBytes int64
	Cost      float64
	// ReturnBytes is what clusters sent, per machine and day.
	ReturnBytes float64

	Grants Grants
	// Carriers are the record's counts.
	Carriers []record.Event

	// Lost are the ops whose every copy went with the ground's disks.
	Lost []LostOp

	network *network
	losses  []loss
}

// Earliest is when a zero-byte message that leaves a site at t can be at a
// cluster or the ground, outages known.
func (r *Result) Earliest(from, to contact.Node, t float64) float64 {
	if from == to {
		return t
	}
	return r.network.arrival(r.network.reach(uint64(from), t), uint64(to))
}

// placement is one app on one cluster.
type placement struct{ cluster, app string }

// history is everything known about a placement.
type history struct {
	placement
	site         *site
	spec         *scenario.App
	preinstalled bool
	intents      []*intent      // in order of generation
	acts         []record.Event // hooks, starts and stops
	readings     []record.Event
	data         []record.Event // what was found in data directories, and purged
	outcomes     []record.Event // what the ground's history said in the end
	// clashed are the generations that this cluster had from a lost op, and the ground gave again.
	clashed []uint64
	// undeployed has the times at which status asked for a deploy.
	undeployed []record.Event
	result     *Result
}

func (h *history) broke(promise Promise, t float64, format string, args ...any) {
	if h.site.excusesGoingBack(promise, t) || (promise == Available || promise == NeverDropped) && h.awaitsDeploy(t) {
		return
	}
	h.result.broke(promise, "%s on %s at %.0f s: %s", h.app, h.cluster, t, fmt.Sprintf(format, args...))
}

func (h *history) intent(generation uint64) *intent {
	i, found := slices.BinarySearchFunc(h.intents, generation, func(in *intent, g uint64) int { return cmp.Compare(in.generation, g) })
	if !found {
		return nil
	}
	return h.intents[i]
}

func (r *Result) broke(promise Promise, format string, args ...any) {
	r.Broken = append(r.Broken, Finding{promise, fmt.Sprintf(format, args...)})
}

// checker is the state of one Check.
type checker struct {
	*Result
	scenario  *scenario.Scenario
	end       float64
	sites     map[string]*site
	histories map[placement]*history
	// firstSaved is each app's lowest saved generation.
	firstSaved map[string]uint64
	hotfixes   []record.Event
}

// Check judges a record.
func Check(s *scenario.Scenario, events []record.Event) *Result {
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b record.Event) int { return cmp.Compare(a.T, b.T) })
	planned := s
	s, err := s.WithGrants(events)
	if err != nil {
		return &Result{Scenario: planned.Name, Broken: []Finding{{Possible, err.Error()}}, network: newNetwork(planned)}
	}
	s.Faults = s.Felt(s.Faults)
	c := newChecker(s, events)
	c.Grants = grantsOf(planned, events)
	c.hotfixes = hotfixEvents(events)
	c.checkAnswers(events)
	for _, h := range c.histories {
		h.addUnanswered(events)
		h.resolveClashes(events)
	}
	c.distribute(events)
	c.findGated()

	needed, deploys := map[uint64]int64{}, s.Deploys()
	for _, key := range slices.SortedFunc(maps.Keys(c.histories), func(a, b placement) int {
		return cmp.Or(cmp.Compare(a.cluster, b.cluster), cmp.Compare(a.app, b.app))
	}) {
		h := c.histories[key]
		h.replay(c.end)
		h.checkData()
		h.checkHotfixes(deploys[h.app])
		h.checkStaged(slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.SkewClock }))
		h.checkReadings()
		h.checkDelivered(c.end)
		h.checkOutcomes()
		needed[h.site.node] += h.checkCarried(s)
		c.Pairs = append(c.Pairs, h.pairs()...)
	}
	c.checkWaves()
	c.checkHolds(events)
	c.checkLinks(events, needed)
	c.checkBills(events)
	checkCarriers(c, events)
	return c.Result
}

func newChecker(s *scenario.Scenario, events []record.Event) *checker {
	c := &checker{
		Result: &Result{Scenario: s.Name, network: newNetwork(s)}, scenario: s, end: s.End().Seconds(),
		sites: map[string]*site{}, histories: map[placement]*history{}, firstSaved: map[string]uint64{},
	}
	if i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Run }); i < 0 {
		c.broke(Possible, "the record has no run line")
	} else {
		c.Run = events[i]
		c.end = min(c.end, c.Run.Seconds)
	}
	if s.Rough {
		c.losses = findLosses(s.Faults, events)
	}
	for i := range s.Fleet.Clusters {
		c.sites[s.Fleet.Clusters[i].Name] = c.newSite(i, events)
	}
	for _, app := range s.Apps {
		for _, cluster := range app.Preinstalled {
			c.history(placement{cluster, app.Name}).preinstalled = true
		}
	}
	return c
}

func (c *checker) history(key placement) *history {
	if c.histories[key] == nil {
		c.histories[key] = &history{placement: key, site: c.sites[key.cluster].of(key.app), spec: c.scenario.App(key.app), result: c.Result}
	}
	return c.histories[key]
}

// distribute gives each history its events.
func (c *checker) distribute(events []record.Event) {
	started := map[string]*history{}
	for _, e := range events {
		if h := started[e.ID]; e.Kind == record.Stop && h != nil {
			h.acts = append(h.acts, e)
		}
		if e.Kind == record.Found || e.Kind == record.Purged {
			h := c.history(placement{e.Cluster, e.App})
			h.data = append(h.data, e)
		}
		if h := c.histories[placement{e.Cluster, e.App}]; e.Kind == record.Outcome && h != nil {
			h.outcomes = append(h.outcomes, e)
		}
		if h := c.histories[placement{e.Cluster, e.App}]; h != nil && e.Kind == record.Undeployed {
			h.undeployed = append(h.undeployed, e)
		}
		if e.Kind != record.Start && e.Kind != record.Hook && e.Kind != record.Shown {
			continue
		}
		h := c.histories[placement{e.Cluster, e.App}]
		unreported := e.Kind == record.Shown && e.State == ""
		switch {
		case h == nil && unreported:
		case h == nil || !unreported && !c.known(h, e.Generation):
			c.broke(Saved, "%s on %s at %.0f s: generation %d was never saved for this cluster", e.App, e.Cluster, e.T, e.Generation)
		case e.Kind == record.Shown:
			h.readings = append(h.readings, e)
		case e.Kind == record.Hook:
			h.acts = append(h.acts, e)
		case started[e.ID] != nil:
			c.broke(Possible, "process %s started twice", e.ID)
		default:
			started[e.ID] = h
			h.acts = append(h.acts, e)
		}
	}
}

// known reports whether a generation is a saved one, or the preinstalled one.
func (c *checker) known(h *history, generation uint64) bool {
	first, anySaved := c.firstSaved[h.app]
	return h.intent(generation) != nil || h.preinstalled && (!anySaved || generation < first)
}

func (h *history) pairs() []Pair {
	var pairs []Pair
	for _, in := range h.intents {
		if in.outcome != record.Running || in.lost || in.counted == nil {
			continue
		}
		pair := Pair{Op: in.counted, Cluster: h.cluster, Generation: in.generation, Floor: in.floor, Done: in.done, Began: in.doneFrom, StatusLateness: never}
		if free := h.site.network.free; free != nil && in.counted.Priority != message.Urgent && in.carried == never {
			if floor := free.arrival(free.reach(free.ground, in.op.At.Seconds()), h.site.node); floor != never {
				pair.Floor = floor
			}
		}
		pair.Skipped = in.began == never && in.doneFrom != never
		if in.done != never && in.shown != never {
			// The last replica has to prove healthy before it can be reported.
			pair.StatusLateness = max(0, in.shown-h.site.earliestReturn(in.done+noticing))
		}
		pairs = append(pairs, pair)
	}
	return pairs
}
