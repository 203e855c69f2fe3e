package link

import (
	"cmp"
	"net/netip"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
)

// Config says where a node stands in the network.
type Config struct {
	Self contact.Node
	// Ground is the node whose clock counts most.
	Ground contact.Node
	// Plan may be nil until SetPlan.
	Plan   *contact.Plan
	Repair Repair
	// IP is set for a node with no radio, which sends to its peers' own addresses.
	IP bool
	// KV holds the counts of bearers, under "custody/bearer/".
	KV disk.KV
	// Slept, unless nil, is how long the machine has been suspended in all.
	Slept func() time.Duration
}

// Repair is how lost datagrams are made good. Nodes use Adaptive; the others
// are there to be measured against it.
type Repair uint8

// The kinds of repair. All have selective repeat behind them.
const (
	Adaptive    Repair = iota // parity, except where an answer comes in good time; more when idle
	AlwaysCoded               // parity on short links too
	SizedOnly                 // AlwaysCoded, with nothing in idle time
	RepeatOnly                // no parity
)

// Layer is Links over datagrams. It decides which symbols of which bundles go
// when, and leaves their bytes to a Radio.
type Layer struct {
	awaited      awaited
	loop         loop.Loop
	radio        Radio
	timing       Timing
	self, ground contact.Node
	repair       Repair
	ip           bool
	plan         *contact.Plan
	user         User
	kv           disk.KV

	active  bool
	trunks  map[contact.Node]*trunk
	ordered []*peer // of every trunk
	// carriers are those of which this node is the hub, by name.
	carriers map[string]*carrier
	replan   *loop.Alarm
	clock    clock
	buffer   buffer
}

var _ Links = (*Layer)(nil)

// New returns an inactive layer. Its radio must pass what arrives to Hear.
func New(lp loop.Loop, config Config, radio Radio) *Layer {
	l := &Layer{
		loop: lp, radio: radio, timing: radio.Timing(),
		self: config.Self, ground: config.Ground, repair: config.Repair, ip: config.IP, plan: config.Plan,
		kv: config.KV, trunks: map[contact.Node]*trunk{}, carriers: map[string]*carrier{},
	}
	if l.plan == nil {
		l.plan = new(contact.Plan)
	}
	origin := lp.Now().Round(0).Add(-lp.Elapsed())
	l.clock = clock{layer: l, tolerance: stampError + l.timing.Jitter, own: witness{origin: origin}, origin: origin, slept: config.Slept}
	l.clock.others = witnesses{byNode: map[contact.Node]*witness{}, vouched: map[contact.Node]contact.Node{}}
	l.clock.election = loop.NewAlarm(lp, l.clock.elect)
	if config.Slept == nil {
		l.clock.slept = func() time.Duration { return 0 }
	}
	l.clock.sleptSoFar = l.clock.slept()
	l.replan = loop.NewAlarm(lp, l.reviewAll)
	return l
}

func (l *Layer) replanSoon() { l.replan.Within(0) }

func (l *Layer) reviewAll() {
	if l.user == nil {
		return
	}
	for _, node := range l.plan.Neighbours(l.self) {
		l.trunk(node)
	}
	for _, p := range l.ordered {
		p.review()
	}
}

func (l *Layer) trunk(node contact.Node) *trunk {
	t := l.trunks[node]
	if t == nil {
		t = newTrunk(l, node)
		l.trunks[node] = t
	}
	return t
}

// eachTrunk goes in the order in which they were made.
func (l *Layer) eachTrunk(visit func(*trunk)) {
	for _, p := range l.ordered {
		if p.id == 0 {
			visit(p.trunk)
		}
	}
}

// nearest finds the link's contact that is open at t, or else the closest.
func nearest(plan *contact.Plan, from, to contact.Node, t time.Time) (contact.Contact, bool) {
	next, ahead := plan.Next(from, to, t)
	if ahead && next.Open(t) {
		return next, true
	}
	last, behind := plan.Previous(from, to, t)
	if behind && (!ahead || t.Sub(last.End) < next.Start.Sub(t)) {
		return last, true
	}
	return next, ahead
}

// heardIn finds the planned contact that best explains hearing a peer at t, and
// how far outside it the datagram left.
func heardIn(plan *contact.Plan, from, to contact.Node, t time.Time) (contact.Contact, time.Duration) {
	c, _ := nearest(plan, from, to, t)
	c, _ = nearest(plan, from, to, t.Add(-c.Delay))
	return c, outside(c, t.Add(-c.Delay))
}

// timeAt converts a steady time to the corrected clock's.
func (l *Layer) timeAt(steady time.Duration) time.Time { return l.Now().Add(steady - l.loop.Elapsed()) }

// Arrival is where datagrams came from, and how long they have waited for the loop.
type Arrival struct {
	From   netip.AddrPort
	Waited time.Duration
}

// Hear takes a run's datagrams from first until end, which arrived intact. It keeps
// nothing that the codec owns, and reports whether they were new.
func (l *Layer) Hear(run *Run, first, end int, how Arrival) bool {
	if l.user == nil {
		return false
	}
	p := l.trunk(run.From).way(run.Bearer)
	if p == nil {
		return false
	}
	admitted := !p.active || p.admits(how.From)
	fresh := admitted && p.hear(run, first, end, how.From, l.loop.Elapsed()-how.Waited)
	if callee, ok := l.user.(Callee); run.status != nil && run.status.challenge && ok && (fresh || !admitted) && p.listed() && !p.isSite() {
		callee.Called(run.From)
	}
	if admitted && p.path.confirmed {
		p.provedFrom = p.path.address
	}
	return fresh
}

// PassesOn reports whether the site's other replicas rely on this one for the new datagrams that it hears by some way.
func (l *Layer) PassesOn(way contact.BearerID) bool { return l.active && (l.ip || way != 0) }

// Start implements Links.
func (l *Layer) Start(user User) {
	l.user = user
	l.replanSoon()
}

// SetPlan implements Links.
func (l *Layer) SetPlan(plan *contact.Plan) {
	l.plan = plan
	l.eachTrunk((*trunk).adopt)
	l.replanSoon()
}

// SetActive implements Links.
func (l *Layer) SetActive(active bool) {
	if active == l.active {
		return
	}
	l.active = active
	l.eachTrunk((*trunk).activate)
	l.replanSoon()
}

// Wake implements Links.
func (l *Layer) Wake(node contact.Node) {
	if t := l.trunks[node]; t != nil {
		t.planned.wake()
		for _, p := range t.bearers {
			p.wake()
		}
	}
}

// Cancel implements Links.
func (l *Layer) Cancel(node contact.Node, tag uint64) {
	if t := l.trunks[node]; t != nil {
		t.planned.cancel(tag)
		for _, p := range t.bearers {
			p.cancel(tag)
		}
	}
}

// Now implements Links.
func (l *Layer) Now() time.Time { return l.clock.now() }

// TrustedNow implements Links.
func (l *Layer) TrustedNow() time.Time { return l.clock.trusted() }

// Disputed implements Links.
func (l *Layer) Disputed() bool { return l.clock.disputed() }

// Seconded implements Links.
func (l *Layer) Seconded() bool { return l.clock.seconded() }

// Settle implements Links.
func (l *Layer) Settle(asked time.Duration, heard time.Time) { l.clock.settle(asked, heard) }

// Heard implements Links.
func (l *Layer) Heard(node contact.Node) time.Time {
	if t := l.trunks[node]; t != nil {
		if heard, ever := t.heard(); ever {
			return l.timeAt(heard)
		}
	}
	return time.Time{}
}

// Mends implements Links.
func (l *Layer) Mends(contact.Node) bool { return true }

// Goodput implements Links.
func (l *Layer) Goodput(node contact.Node) float64 {
	c, ok := nearest(l.plan, l.self, node, l.Now())
	if !ok {
		return 0
	}
	t := l.trunk(node)
	p := cmp.Or(t.best(), t.planned)
	if p.open {
		c = p.window
	}
	if p.open || !p.answersInTime(c, c.Start, true) {
		return p.goodput(c) / float64(p.path.copies())
	}
	return p.goodput(c) // an echo should soon end the copies
}

// Room implements Links.
func (l *Layer) Room(node contact.Node) int64 {
	t := l.trunks[node]
	if t == nil {
		return 0
	}
	p := cmp.Or(t.best(), t.planned)
	if !p.sending() {
		return 0
	}
	const endless = 1 << 60 // a fast contact that never closes holds more than an int64
	return int64(min(max(p.slotsLeft()-float64(p.sender.backlog(Bulk)), 0)*fullSize*p.goodput(p.window), endless))
}

// Survey implements Links.
func (l *Layer) Survey(node contact.Node) (survey contact.Survey, strays bool) {
	if t := l.trunks[node]; t != nil && len(l.plan.Bearers(l.self, node)) == 0 {
		p := t.planned
		survey = p.surveyor.survey()
		if p.open && p.inPlan() && p.pacer.measured && survey.Speed == 0 {
			survey.Speed = int(100 * p.pacer.rate / p.pacer.planned)
		}
		return survey, p.strays() || survey.Kept < survey.Planned
	}
	return survey, false
}

// Stats implements Links.
func (l *Layer) Stats(node contact.Node) (stats Stats) {
	t := l.trunks[node]
	if t == nil {
		return stats
	}
	_, stats.Unanswered = l.plan.Next(l.self, node, l.Now())
	for _, p := range t.ways() {
		stats = stats.Plus(p.stats)
		stats.Unanswered = stats.Unanswered && !p.everAcknowledged
	}
	return stats
}
