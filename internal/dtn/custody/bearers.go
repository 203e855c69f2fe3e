package custody

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// waysGap is how soon a change of a way's rate or count is noted.
	waysGap = 2 * time.Second
	// freeWaysGap is how often the ground looks for clusters whose free way has failed, or is back.
	freeWaysGap = 10 * time.Minute

	waysPrefix = "custody/ways/"
)

// Ways is how the fleet's links stand. It never changes, so it may be read off the loop.
type Ways struct {
	// Of has each link's ways, by its sender's last word.
	Of map[contact.Link][]link.Way
	// FreeFor is each site's fleet.FreeFor, if any link is paid for.
	FreeFor map[contact.Node]contact.Carries

	minute int64
	plan   *contact.Plan
}

// Ways is made again only after news, and each minute.
func (n *Node) Ways() *Ways {
	now := n.links.Now()
	if n.ways != nil && n.ways.minute == now.Unix()/60 && n.ways.plan == n.fleet.Plan {
		return n.ways
	}
	n.ways = &Ways{Of: map[contact.Link][]link.Way{}, FreeFor: map[contact.Node]contact.Carries{}, minute: now.Unix() / 60, plan: n.fleet.Plan}
	for _, from := range append(slices.Clip(n.fleet.Relays), n.fleet.Self) {
		for to, ways := range from.Ways {
			n.ways.Of[contact.Link{From: from.Node, To: to}] = ways
		}
	}
	if n.fleet.HasPaidWays() {
		for _, site := range n.fleet.Clusters {
			n.ways.FreeFor[site.Node] = n.fleet.FreeFor(site, now)
		}
	}
	return n.ways
}

// WaysChanged implements link.Overseer.
func (u linkUser) WaysChanged(node contact.Node) {
	if peer := u.peers[node]; peer != nil && u.active() {
		u.noteWays(peer)
	}
}

// noteWays takes up what the links know of the ways to a neighbour.
func (n *Node) noteWays(peer *peer) {
	known, ways := n.fleet.Self.Ways[peer.Node], n.links.Ways(peer.Node)
	for i := range ways {
		way := &ways[i]
		was, _ := fleet.WayOf(known, way.Bearer)
		if way.State == was.State || way.State.Failed() && was.State.Failed() {
			way.Since = was.Since
		}
	}
	if slices.Equal(ways, known) {
		return
	}
	n.setWays(peer.Node, ways)
	n.siblings.shareWays(map[contact.Node][]link.Way{peer.Node: ways})
	sameStates := slices.EqualFunc(ways, known, func(a, b link.Way) bool { return a.State == b.State })
	if len(n.fleet.Plan.Bearers(n.config.Self, peer.Node)) == 0 && anyFailed(ways) == anyFailed(known) {
		return // a planned link has opened or closed
	}
	if n.fleet.Self.Role == message.Relay {
		n.postInventory(sameStates)
	}
	if !sameStates {
		n.routeRound(peer)
		n.doubt(peer)
	}
}

func anyFailed(ways []link.Way) bool {
	return slices.ContainsFunc(ways, func(way link.Way) bool { return way.State.Failed() })
}

// routeRound plans again for a link whose state has changed. If it no longer answers,
// what is under way on it is taken back, provided that another neighbour might do better.
func (n *Node) routeRound(peer *peer) {
	n.fleet.WaysChanged()
	if peer.Region == nil {
		return
	}
	_, unanswered := fleet.Unanswered(n.fleet.Self.Ways[peer.Node])
	other := func(s *fleet.Site) bool {
		_, down := fleet.Unanswered(n.fleet.Self.Ways[s.Node])
		return s != peer.Site && !down && (s.Role == message.Relay || peer.Role == message.Relay)
	}
	if unanswered && slices.ContainsFunc(peer.Regions, func(r *fleet.Region) bool { return slices.ContainsFunc(r.Peers, other) }) {
		peer.channel.TakeBack()
	}
	n.replanNow(peer.Site)
	n.freeWays.Within(0)
}

// replanNow is changed, for news that urgent work may be waiting for.
func (n *Node) replanNow(s *fleet.Site) {
	n.changed(s)
	for _, r := range s.Regions {
		state := n.state(r)
		state.pressing = state.changes
		state.outdate()
	}
}

// setWays stores them, so that the length of an outage survives a restart.
func (n *Node) setWays(to contact.Node, ways []link.Way) {
	self := n.fleet.Self
	if self.Ways == nil {
		self.Ways = map[contact.Node][]link.Way{}
	}
	n.ways = nil
	outage := anyFailed(ways) || anyFailed(self.Ways[to])
	var batch disk.Batch
	if key := waysPrefix + strconv.Itoa(int(to)); len(ways) == 0 {
		delete(self.Ways, to)
		batch.Delete(key)
	} else {
		self.Ways[to] = ways
		batch.Set(key, wire.Encode(ways))
	}
	if outage || len(n.fleet.Plan.Bearers(self.Node, to)) > 0 {
		n.config.KV.Write(&batch)
	}
}

func (n *Node) loadWays() {
	n.fleet.Self.Ways = map[contact.Node][]link.Way{}
	n.config.KV.Scan(waysPrefix, func(key string, value []byte) bool {
		to, _ := strconv.Atoi(key[len(waysPrefix):])
		if ways, err := wire.DecodeOwn[[]link.Way](value); err == nil { // the links find out again
			n.fleet.Self.Ways[contact.Node(to)] = ways
		}
		return true
	})
}

func (n *Node) inheritWays() {
	for _, to := range slices.Sorted(maps.Keys(n.fleet.Self.Ways)) {
		n.links.Inherit(to, n.fleet.Self.Ways[to])
	}
}

// reviewWays drops what an earlier leader or charter has left of planned links.
func (n *Node) reviewWays() {
	for _, to := range slices.Sorted(maps.Keys(n.fleet.Self.Ways)) {
		if peer := n.peers[to]; peer != nil && n.active() {
			n.noteWays(peer)
		}
	}
}

// toldWays are those that a relay's inventory has: its bearers, and the planned links that have failed.
func (n *Node) toldWays() (told map[contact.Node][]link.Way) {
	for to, ways := range n.fleet.Self.Ways {
		if len(ways) > 1 || ways[0].Bearer != "" || ways[0].State.Failed() {
			if told == nil {
				told = map[contact.Node][]link.Way{}
			}
			told[to] = ways
		}
	}
	return told
}

// believeWays follows a relay's inventory. before are the ways of the last.
func (n *Node) believeWays(relay *fleet.Site, before map[contact.Node][]link.Way) {
	sameStates := func(a, b []link.Way) bool {
		return slices.EqualFunc(a, b, func(a, b link.Way) bool { return a.State == b.State })
	}
	if len(before)+len(relay.Ways) > 0 {
		n.ways = nil
	}
	if relay.Region != nil && !maps.EqualFunc(before, relay.Ways, sameStates) {
		n.fleet.WaysChanged()
		n.replanNow(relay)
		for _, to := range slices.Sorted(maps.Keys(relay.Ways)) {
			if site := n.fleet.Sites[to]; site != nil && site != n.fleet.Ground {
				n.postSlices(site)
			}
		}
		n.freeWays.Within(0)
	}
}

// reviewFreeWays tells the relays of each cluster whose free way has failed, or is back.
func (n *Node) reviewFreeWays() {
	if n.fleet.Self != n.fleet.Ground || !n.active() || !n.fleet.HasPaidWays() {
		return
	}
	for _, cluster := range n.fleet.Clusters {
		if len(cluster.Jobs) == 0 {
			continue
		}
		n.freeWays.Within(freeWaysGap)
		if n.peers[cluster.Node].freeFor != n.fleet.FreeFor(cluster, n.links.Now()) {
			n.postShipment(cluster, false)
			n.replanNow(cluster)
		}
	}
}

// freeFor is the FreeFor of a cluster's next shipment.
func (n *Node) freeFor(cluster *fleet.Site) contact.Carries {
	peer := n.peers[cluster.Node]
	peer.freeFor = contact.CarriesUnsaid
	if n.fleet.Self == n.fleet.Ground && len(cluster.Jobs) > 0 && n.fleet.HasPaidWays() {
		peer.freeFor = n.fleet.FreeFor(cluster, n.links.Now())
		n.freeWays.Within(freeWaysGap)
	}
	return peer.freeFor
}

// NextOn implements link.Overseer.
func (u linkUser) NextOn(node contact.Node, offer link.Offer) (link.Outgoing, bool) {
	out, ok := u.next(node, offer.Worst, &offer)
	if peer := u.peers[node]; ok {
		peer.noting.Within(waysGap)
	}
	return out, ok
}

// takes reports whether a way should carry some work. offer is nil for the planned link.
func (n *Node) takes(peer *peer, offer *link.Offer, w fleet.Work) bool {
	if offer == nil {
		return n.fleet.PlanTakes(n.fleet.Self, peer.Site, w, n.links.TrustedNow())
	}
	taken := func(o link.Offer) bool { return fleet.Refuses(o.Bearer, o.Way, w, n.links.TrustedNow()) == fleet.Taken }
	// Until its rate is known, a helper could hold an urgent piece for long.
	helps := offer.Helps && (w.Priority != message.Urgent || offer.Way.Rate > 0)
	if !taken(*offer) || !helps && slices.ContainsFunc(offer.Better, taken) {
		return false
	}
	// All of it is set aside at once, or a release to all could spend a carrier's budget and be whole nowhere.
	return !offer.Bearer.Pooled() || n.links.Borrow(peer.Node, offer.Bearer.ID(), w.OnLink(), w.Begun)
}

// takesNotices reports whether a way should carry those of a class. Large ones have a priority.
func (n *Node) takesNotices(peer *peer, offer *link.Offer, class link.Class) bool {
	if offer == nil {
		return true
	}
	if class == link.Control {
		return len(offer.Better) == 0
	}
	w := fleet.Work{Priority: message.Priority(class - link.Urgent), Bytes: 1}
	w.Free = n.fleet.IsFree(n.fleet.Self, peer.Site, w.Priority, n.links.Now()) || offer.Bearer.Site == n.config.Self && n.hasFreeWayHome(w.Priority)
	// A notice does not say whose it is, so any app's grant lets it by.
	apps := []string{""}
	for _, grant := range offer.Bearer.Grants {
		apps = append(apps, grant.App)
	}
	return slices.ContainsFunc(apps, func(app string) bool {
		w.App = app
		return n.takes(peer, offer, w)
	})
}

func (n *Node) hasFreeWayHome(priority message.Priority) bool {
	return slices.ContainsFunc(n.fleet.Neighbours, func(s *fleet.Site) bool {
		return s.Reaches[n.fleet.Ground.Node] && n.fleet.IsFree(n.fleet.Self, s, priority, n.links.Now())
	})
}

// bringForward puts first in a queue the first parcel that a way takes, and reports whether there is one.
func (n *Node) bringForward(peer *peer, offer *link.Offer) bool {
	if offer == nil && !n.fleet.HasTerms(n.fleet.Self, peer.Site) {
		return true
	}
	refused, rivals := map[*pieces.Patch]bool{}, n.fleet.Begun(peer.Site, peer.channel.Runs, n.links.Now())
	k := slices.IndexFunc(peer.Parcels, func(p schedule.Parcel) bool {
		if !refused[p.Patch] && len(p.Patch.Wanted) > 0 && !n.anyWork(peer, p.Patch, rivals, func(w fleet.Work) bool { return n.takes(peer, offer, w) }) {
			refused[p.Patch] = true
			n.summonFor(peer, offer, p.Patch, rivals)
		}
		return !refused[p.Patch]
	})
	if k > 0 {
		first := peer.Parcels[k]
		copy(peer.Parcels[1:], peer.Parcels[:k])
		peer.Parcels[0] = first
	}
	return k >= 0
}

// summonFor wakes the best standby that takes a patch, unless a bearer that is awake does.
func (n *Node) summonFor(peer *peer, offer *link.Offer, p *pieces.Patch, rivals func() []fleet.Work) {
	if offer == nil || len(offer.Resting) == 0 {
		return
	}
	now, ways := n.links.TrustedNow(), n.links.Ways(peer.Node)
	takenBy := func(b contact.Bearer, way link.Way) bool {
		return n.anyWork(peer, p, rivals, func(w fleet.Work) bool { return fleet.Refuses(b, way, w, now) == fleet.Taken })
	}
	for _, b := range n.fleet.Plan.Bearers(n.config.Self, peer.Node) {
		if way, _ := fleet.WayOf(ways, b.Name); (way.State == link.Up || way.State == link.Unknown) && takenBy(b, way) {
			return
		}
	}
	if i := slices.IndexFunc(offer.Resting, func(o link.Offer) bool { return takenBy(o.Bearer, o.Way) }); i >= 0 {
		n.links.Summon(peer.Node, offer.Resting[i].Bearer.ID())
	}
}

// anyWork reports whether a patch's work passes a test, for any of the clusters that lie beyond a neighbour.
func (n *Node) anyWork(peer *peer, p *pieces.Patch, rivals func() []fleet.Work, test func(fleet.Work) bool) bool {
	nodes := []contact.Node{peer.Node}
	if peer.Role == message.Relay {
		nodes = slices.Collect(maps.Keys(p.Wanted)) // any order gives one answer
	}
	for _, node := range nodes {
		if !peer.Reaches[node] || n.fleet.Sites[node] == nil {
			continue
		}
		for _, j := range n.fleet.Sites[node].Jobs {
			if !slices.Contains(j.Patches, p) {
				continue
			}
			w := n.fleet.WorkOf(j, j.Priority, peer.Site, n.links.Now())
			w.Rivals = rivals
			if test(w.Less(j, peer.Site, peer.channel.Runs())) {
				return true
			}
		}
	}
	return false
}

func (s *siblings) shareWays(ways map[contact.Node][]link.Way) {
	if s != nil {
		s.broadcast(siblingMessage{Ways: ways})
	}
}

func (s *siblings) takeWays(ways map[contact.Node][]link.Way, hearsay bool) {
	for _, to := range slices.Sorted(maps.Keys(ways)) {
		s.node.links.Recall(to, ways[to])
		if !s.node.active() && !hearsay {
			s.node.setWays(to, ways[to])
		}
	}
	s.node.fleet.WaysChanged()
}
