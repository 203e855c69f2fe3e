package custody

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/share"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Charter is the newest one adopted: at the ground all of it, and elsewhere the site's share.
func (n *Node) Charter() message.Charter { return n.fleet.Charter }

// OnCharter registers a callback for when the node has taken up a new charter.
func (n *Node) OnCharter(f func()) { n.onCharter = f }

// Plan is the contact plan in force. A restored ground's has what the sites have given back.
func (n *Node) Plan() *contact.Plan { return n.fleet.Plan }

// Arrival is the earliest that a notice leaving one site at a given time can
// reach another, by the plan.
func (n *Node) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	return n.fleet.Router.Arrival(from, to, leaving)
}

// Router is that of Plan. It may be used off the loop.
func (n *Node) Router() *contact.Router { return n.fleet.Router }

// RoutesFromHere has the way to every site for a notice that leaves now.
func (n *Node) RoutesFromHere() contact.Routes { return n.fleet.Everywhere(n.links.Now()) }

// chartered is a charter as it was given, and its plan.
type chartered struct {
	message.Charter
	plan *contact.Plan
}

// edition is what an inventory says of the charter.
type edition struct {
	version uint64
	holds   message.Holds
}

func (n *Node) adopted() edition { return edition{n.fleet.Charter.Version, n.holds} }

// decode keeps the last plan if the charter's is unreadable.
func (n *Node) decode(charter message.Charter) chartered {
	if n.given.plan != nil && bytes.Equal(charter.Plan, n.given.Plan) {
		return chartered{charter, n.given.plan}
	}
	plan, err := n.config.DecodePlan(charter.Plan)
	if err != nil {
		n.loop.Log().Error("the charter's contact plan is unreadable; keeping the last one", "error", err)
		plan = n.given.plan
		if plan == nil {
			plan = new(contact.Plan)
		}
	}
	return chartered{charter, plan}
}

// newerHalves is a charter with whichever halves of another are later.
func newerHalves(own, other message.Charter) message.Charter {
	merged, planned := own, own
	if other.Version > own.Version {
		merged = other
	}
	if other.PlanAsOf() > own.PlanAsOf() {
		planned = other
	}
	if planned.Version != merged.Version || planned.PlanVersion != 0 {
		merged.PlanVersion = planned.PlanAsOf()
	}
	merged.Plan = planned.Plan
	return merged
}

// loadCharter starts from what is stored, or from what was installed if that is later.
func (n *Node) loadCharter() {
	var data []byte
	n.config.KV.Scan(charterPrefix, func(_ string, part []byte) bool {
		data = append(data, part...)
		return true
	})
	charter := n.config.Charter
	if stored, err := wire.Decode[message.Charter](data); err == nil {
		if charter.Version > 1 {
			n.fleet.Charter = charter // adopt keeps what it has retired and replaced
		}
		charter = newerHalves(stored, charter)
	}
	n.adopt(n.decode(charter))
	n.stored = n.adopted()
}

// The charter is stored in parts, since a store that has one large value is slow to look for any key near it.
const charterPrefix, charterPart = "custody/charter/", 32 << 10

// saveCharter leaves that to the flood at a site that takes the whole charter.
func (n *Node) saveCharter() {
	if !n.fleet.Self.TakesSlices() {
		return
	}
	var batch disk.Batch
	for part := range slices.Chunk(wire.Encode(n.given.Charter), charterPart) {
		batch.Set(fmt.Sprintf("%s%05d", charterPrefix, len(batch.Changes)), part)
	}
	n.config.KV.ScanFrom(charterPrefix, fmt.Sprintf("%s%05d", charterPrefix, len(batch.Changes)), func(key string, _ []byte) bool {
		batch.Delete(key)
		return true
	})
	n.config.KV.Write(&batch)
}

// recharter takes up a newer charter in a node that is running.
func (n *Node) recharter(next chartered) {
	if rewired := n.adopt(next); rewired {
		for _, peer := range n.fleet.Neighbours {
			n.flood.OfferAll(peer)
		}
	}
	n.saveCharter()
	// The ground stops offering what an inventory shows, so none may show what a power cut could take.
	adopted := n.adopted()
	n.config.KV.Sync(func() {
		n.stored = adopted
		n.postInventory(true)
	})
	n.reviewWithin(piecesGap)
	n.returnRevocations()
	n.checkRevocations()
	n.Keys.reviewSoon()
	n.onCharter()
}

// adopt reports whether any member or link has changed, and not only the times of contacts.
func (n *Node) adopt(next chartered) (rewired bool) {
	charter, before := next.Charter, n.fleet.Charter
	// The charter from installation has no signature, and so binds no later one.
	if before.Version > 1 {
		charter = charter.AsStrictAs(before)
	}
	if len(n.revocations) > 0 && !charter.Revoked().Covers(n.revoked) {
		charter = charter.AsStrictAs(message.Charter{Retired: n.revoked.Sites}).WithStatements(n.revoked.Statements)
	}
	plan := next.plan.WithBearers(charter.Bearers()).WithCarriers(charter.Carriers())
	rewired = n.fleet.Plan == nil || !reflect.DeepEqual(charter.Members, before.Members) || !slices.Equal(plan.Links(), n.fleet.Plan.Links())
	n.given, n.holds = next, message.Holds{}
	n.config.Trust.Adopt(charter)
	if rewired {
		n.rewire(charter, plan)
	} else {
		n.fleet.Retime(charter, plan)
		n.links.SetPlan(n.orCalls(plan))
	}
	n.changedEverywhere()
	for _, state := range n.regions {
		state.outdate()
	}
	if n.fleet.Self.TakesSlices() && n.fleet.Self != n.fleet.Ground {
		n.holds = message.Holds{Members: share.MembersDigest(next.Charter).Short(), Plan: share.PlanDigest(next.plan).Short(), PlanVersion: next.PlanAsOf()}
	}
	return rewired
}

func (n *Node) rewire(charter message.Charter, plan *contact.Plan) {
	was, _ := n.fleet.Charter.Member(n.config.Self)
	raised := map[contact.Node]bool{}
	for _, member := range charter.Members {
		if known := n.fleet.Sites[member.Node]; known != nil && member.Level > known.Level {
			raised[member.Node] = true
		}
	}
	retired := n.fleet.Adopt(charter, plan)
	n.regions = map[*fleet.Region]*regionState{}
	for _, s := range sorted.Values(n.fleet.Sites) {
		if n.peers[s.Node] == nil {
			n.peers[s.Node] = n.newPeer(s)
		}
		n.peers[s.Node].Parcels = nil
		clear(n.peers[s.Node].lanes)
	}
	for _, gone := range retired {
		n.retire(gone)
	}
	for _, peer := range sorted.Values(n.peers) {
		if peer.Open && !slices.Contains(n.fleet.Neighbours, peer.Site) {
			n.closeContact(peer)
		}
	}
	n.links.SetPlan(n.orCalls(plan))
	for _, node := range slices.Sorted(maps.Keys(n.opened)) {
		// The plan may name a site before the fleet does, and its contact be open already.
		if peer := n.peers[node]; peer != nil && !peer.Open && slices.Contains(n.fleet.Neighbours, peer.Site) {
			linkUser{n}.Opened(node, n.opened[node])
		}
	}
	n.flood.Rechartered(was.Keys.Version != n.fleet.Self.Keys.Version, raised)
	if n.noteKeys != nil {
		n.noteKeys()
	}
}

// orCalls is the plan for the links. A site that was installed before it had any contact
// calls the relays and the ground, since their calls may not pass its firewall.
func (n *Node) orCalls(plan *contact.Plan) *contact.Plan {
	self := n.fleet.Self
	if self == n.fleet.Ground || len(self.Addresses) == 0 || n.fleet.Charter.PlanAsOf() > 1 || slices.Contains(plan.Nodes(), self.Node) {
		return plan
	}
	var hubs []contact.Node
	for _, member := range n.fleet.Charter.Members {
		if member.Role != message.Cluster && member.Node != self.Node {
			hubs = append(hubs, member.Node)
		}
	}
	return contact.Calls(self.Node, hubs, n.links.Now())
}

// retire forgets a site that has left the fleet, or this site's share of it.
func (n *Node) retire(gone *fleet.Site) {
	n.closeContact(n.peers[gone.Node])
	delete(n.peers, gone.Node)
	n.flood.Forget(gone.Node)
	for _, p := range n.hold.OwedTo(gone.Node) {
		n.hold.Release(p, gone.Node, span.Whole(p.Count))
	}
	n.want(gone, message.Shipment{})
}
