package custody

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/dtn/transfer"
)

const (
	// replanGap is how soon after news a busy link's queue is made again, and urgentGap after news of urgent work.
	replanGap, urgentGap = 3 * time.Second, time.Second / 2
	// gapForEachPatch leaves a node with very many patches most of its time for moving them.
	gapForEachPatch = 50 * time.Microsecond
	// A silent cluster's pile makes each booking dear, and is in no hurry. So the gap
	// is longer by that much for each pileStep of jobs older than pileAge, unless
	// the news is of urgent work.
	pileStep, pileAge = 25, 24 * time.Hour
	// dormantLife is how long a queue stands, but for urgent work, if it serves only clusters that do not answer.
	dormantLife = 8 * time.Minute
	// All the clusters of a region are reviewed for each last hop, if it has no more than fewClusters.
	fewClusters = 75
)

// regionState is what this node has planned and sent for one region.
type regionState struct {
	// changes counts the news that could alter what to send.
	changes uint64
	// grown is that count when work last came, and pressing when urgent work did.
	grown, pressing uint64
	usage           schedule.Usage
	order           schedule.Order
	// booking is the latest, and bookedAt the count of changes when it was made.
	booking  *schedule.Booking
	bookedAt uint64
	// outdated is that count when the links last changed, so that no earlier booking is recent.
	outdated uint64
	// working is set while it waits for a worker, or one books it.
	working bool
	// idle is set if the latest booking found nothing to send, and nothing has stirred it since.
	idle bool
	// reviewed is when its clusters were last looked at for dormant and stalled jobs.
	reviewed time.Duration
}

func (s *regionState) outdate() { s.outdated, s.order, s.idle = s.changes, s.order.Expired(), false }

func (s *regionState) need() need {
	switch {
	case s.bookedAt < s.pressing:
		return forUrgentWork
	case !s.idle:
		return forWork
	}
	return forNewsAlone
}

// stir is for news that is likely to give a region something to send.
func stir(n *Node, r *fleet.Region) {
	state := n.state(r)
	state.idle = false
	n.bookers.hurry(state, state.need())
}

// lane is one region's part of a neighbour's queue. Only a relay that is a guest in some region has several.
type lane struct {
	queue                schedule.Queue
	fresh                bool
	plannedAt, life, gap time.Duration
	// fed is set if pieces that may go by a trunk have landed since, and missed if some that were sent are lost.
	fed, missed bool
	// planned is the region's count of changes when the queue was made.
	planned uint64
	// sent are the pieces that have gone to the neighbour without the queue's knowing: by another lane,
	// or while it was being made. meanwhile is the same for the one that a worker is making.
	sent, meanwhile map[*pieces.Patch]span.Set
}

func (p *peer) lane(r *fleet.Region) *lane {
	if p.lanes[r] == nil {
		p.lanes[r] = new(lane)
	}
	return p.lanes[r]
}

func (p *peer) noteSent(f *transfer.Flight, by *lane) {
	add := func(sent map[*pieces.Patch]span.Set) { sent[f.Patch] = sent[f.Patch].Or(span.One(f.Index)) }
	for _, l := range p.lanes {
		if l.meanwhile != nil {
			add(l.meanwhile)
		}
		// A spare copy passes no custody, so another region's booked one must still go.
		if l != by && l.sent != nil && f.Class != link.Spare {
			add(l.sent)
		}
	}
}

func (n *Node) state(r *fleet.Region) *regionState {
	if n.regions[r] == nil {
		n.regions[r] = &regionState{usage: schedule.Usage{}}
	}
	return n.regions[r]
}

// crowded allows a region less if there are very many, since one release to all sites has each of them booked.
func (n *Node) crowded(r *fleet.Region) bool {
	return r.Jobs()*max(1, len(n.fleet.Clusters)/fewClusters) > n.fleet.Bounds.Crowded
}

// input is for a booking of some clusters, or of the whole region if none is named.
func (n *Node) input(r *fleet.Region, only ...*fleet.Site) *schedule.Input {
	state, now := n.state(r), n.links.Now()
	// A relay with a thousand last hops would otherwise review them all for each.
	if only == nil || len(r.Clusters) <= fewClusters || n.loop.Elapsed()-state.reviewed > replanGap {
		only, state.reviewed = r.Clusters, n.loop.Elapsed()
	}
	for _, cluster := range only {
		n.fleet.ReviewDormant(cluster, now, now.Add(-n.loop.Elapsed()))
		n.fleet.ReviewStalled(cluster)
	}
	return &schedule.Input{
		Now: now, Uptime: n.loop.Elapsed(), Fleet: n.fleet, Region: r, Links: ownLinks{n.links, n.peers},
		Usage: state.usage, Order: state.order, Crowd: n.census.of(n),
	}
}

// ownLinks is the node's links as the scheduler sees them.
type ownLinks struct {
	link.Links
	peers map[contact.Node]*peer
}

func (l ownLinks) Runs(to contact.Node) []fleet.Run {
	return l.peers[to].channel.Runs()
}

func (l ownLinks) UnderWay(to contact.Node) map[digest.Short]span.Set {
	return l.peers[to].channel.PiecesUnderWay()
}

// changed notes news of a site that may alter what to send.
func (n *Node) changed(s *fleet.Site) {
	for _, r := range s.Regions {
		if !standsApart(n.fleet, s) {
			n.changedIn(r)
			continue
		}
		n.state(r).changes++
		for _, peer := range slices.Concat(r.Relays, []*fleet.Site{s}) {
			if peer.Open {
				n.links.Wake(peer.Node)
			}
		}
	}
}

// standsApart reports whether a site is one of very many last hops. Each has a link of its own, so
// a hub that woke or reviewed all of them for the news of one would work for the square of their number.
func standsApart(f *fleet.Fleet, s *fleet.Site) bool {
	return f.IsLastHop(s) && len(s.Region.Clusters) > fewClusters
}

// bearingOn is the part of a region whose news bears on a neighbour's queue.
func bearingOn(f *fleet.Fleet, peer *fleet.Site, r *fleet.Region) *fleet.Region {
	if standsApart(f, peer) {
		return peer.Alone()
	}
	return r
}

func (n *Node) changedIn(r *fleet.Region) {
	n.state(r).changes++
	for _, peer := range r.Peers {
		if peer.Open {
			n.links.Wake(peer.Node)
		}
	}
}

func (n *Node) changedEverywhere() {
	for _, r := range n.fleet.Regions() {
		n.changedIn(r)
	}
}

// refresh makes a neighbour's queue again if it is out of date.
func (n *Node) refresh(peer *peer) {
	for _, r := range peer.Regions {
		if n.state(r).working || n.stands(peer, r) {
			continue
		}
		for _, s := range bearingOn(n.fleet, peer.Site, r).Peers {
			n.peers[s.Node].channel.DropMistimed()
		}
		peer.channel.Expedite()
		switch state := n.state(r); {
		case n.fleet.IsLastHop(peer.Site):
			var q schedule.Queue
			q, state.order = schedule.LastHop(n.input(r, peer.Site), peer.Site)
			n.setQueue(peer, r, q, state.changes)
		case n.crowded(r):
			n.bookApart(r)
		default:
			n.takeRound(r, schedule.Queues(n.input(r)), state.changes)
		}
	}
}

// stands reports whether a region's part of a queue is still to be followed, and wakes the link when it no longer is.
func (n *Node) stands(peer *peer, r *fleet.Region) bool {
	lane, state := peer.lane(r), n.state(r)
	life, bearing := lane.life, bearingOn(n.fleet, peer.Site, r)
	if lane.planned < state.pressing {
		life = min(life, urgentGap)
	} else if bearing.Dormant() {
		life = dormantLife
	} else if lane.planned != state.changes {
		life = min(life, lane.gap)
	}
	wait := lane.plannedAt + n.lifeIfIdle(peer, r, life) - n.loop.Elapsed()
	if !lane.fresh || wait <= 0 {
		return false
	}
	if life <= lane.gap || bearing.HasJobs() {
		peer.wake.Within(wait)
	}
	return true
}

// bookApart has a worker book a region. One with urgent work waits for no other.
func (n *Node) bookApart(r *fleet.Region) {
	state := n.state(r)
	if state.working {
		return
	}
	state.working = true
	n.bookers.add(state, apartBooking{r.Jobs(), func() (*schedule.Input, func(schedule.Round)) { return beginBooking(n, r, state) }, state.need()})
}

// beginBooking gives nothing if the fleet has changed, and the region with it.
func beginBooking(n *Node, r *fleet.Region, state *regionState) (*schedule.Input, func(schedule.Round)) {
	if n.regions[r] != state {
		return nil, nil
	}
	in, changes, plan := n.input(r), state.changes, n.fleet.Plan
	contacts := map[*fleet.Site]time.Time{}
	// Only the ground has regions enough to be kept busy by them. A relay's news is of pieces that it can send on.
	state.idle = n.fleet.Self == n.fleet.Ground
	for _, s := range r.Peers {
		n.peers[s.Node].lane(r).meanwhile, contacts[s] = map[*pieces.Patch]span.Set{}, s.Contact.Start
	}
	return in, func(made schedule.Round) {
		state.working = false
		if n.regions[r] != state {
			return
		}
		for s, start := range contacts {
			if !s.Open || !s.Contact.Start.Equal(start) {
				delete(made.Queues, s)
			}
		}
		state.idle = state.idle && plan == n.fleet.Plan
		if plan == n.fleet.Plan {
			n.takeRound(r, made, changes)
		}
		for _, s := range r.Peers {
			// Whatever became due meanwhile has waited for this.
			n.peers[s.Node].lane(r).meanwhile = nil
			if s.Open {
				n.links.Wake(s.Node)
			}
		}
	}
}

// takeRound is given the region's count of changes when the booking began.
func (n *Node) takeRound(r *fleet.Region, made schedule.Round, changes uint64) {
	state := n.state(r)
	state.order, state.booking, state.bookedAt = made.Order, made.Booking, changes
	for _, s := range r.Peers {
		if q, ok := made.Queues[s]; ok {
			state.idle = state.idle && len(q.Parcels) == 0
			n.setQueue(n.peers[s.Node], r, q, changes)
		}
	}
}

// startAfresh has a neighbour's queue, and the order behind it, made again at once.
func (n *Node) startAfresh(peer *peer) {
	for _, r := range peer.Regions {
		state := n.state(r)
		peer.lane(r).fresh, state.order = false, state.order.Expired()
		stir(n, r)
	}
}

func (n *Node) setQueue(peer *peer, r *fleet.Region, q schedule.Queue, changes uint64) {
	lane := peer.lane(r)
	lane.gap = replanGap * time.Duration(1+bearingOn(n.fleet, peer.Site, r).JobsFrom(n.links.Now().Add(-pileAge))/pileStep)
	lane.gap = max(lane.gap, gapForEachPatch*time.Duration(n.hold.Len()))
	lane.life = time.Duration(float64(schedule.PlanLife) * (1 + peer.Luck) / 2)
	if deferred, count, wait := peer.channel.Deferred(); wait > 0 {
		q, lane.life = q.Without(deferred, count), min(lane.life, wait)
	}
	lane.sent, lane.meanwhile = lane.meanwhile, nil
	if lane.sent == nil && len(peer.Regions) > 1 {
		lane.sent = map[*pieces.Patch]span.Set{}
	}
	peer.Parcels, q.Parcels = schedule.Merge(peer.Parcels, r, q.Parcels), nil
	lane.fed, lane.missed = false, false
	lane.queue, lane.fresh, lane.plannedAt, lane.planned = q, true, n.loop.Elapsed(), changes
	if len(peer.Parcels) > 0 {
		n.links.Wake(peer.Node)
	}
}
