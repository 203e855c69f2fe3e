package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
)

// Charter is the newest one adopted. The ground changes it by posting a
// KindCharter notice to message.Everyone.
func (n *Node) Charter() message.Charter { return n.fleet.Charter }

// OnCharter registers a callback for when the node has taken up a new charter.
func (n *Node) OnCharter(f func()) { n.onCharter = f }

// Plan is the charter's contact plan.
func (n *Node) Plan() *contact.Plan { return n.fleet.Plan }

// Arrival is the earliest that a notice leaving one site at a given time can
// reach another, by the plan.
func (n *Node) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	return n.fleet.Arrival(from, to, leaving)
}

func (n *Node) adopt(charter message.Charter) {
	other := n.fleet.Charter
	if charter.Version < other.Version {
		charter, other = other, charter // it has come only for its plan
	}
	charter = charter.WithNewerPlan(other)
	plan, err := n.config.DecodePlan(charter.Plan)
	if err != nil {
		n.loop.Log().Error("the charter's contact plan is unreadable; keeping the last one", "error", err)
		if plan = n.fleet.Plan; plan == nil {
			plan = new(contact.Plan)
		}
	}
	// The charter from installation may name keys that were never applied.
	if n.fleet.Charter.Version > 1 {
		charter = charter.AsStrictAs(n.fleet.Charter)
	}
	plan = plan.WithBearers(charter.Bearers())
	was, _ := n.fleet.Charter.Member(n.config.Self)
	n.config.Trust.Adopt(charter)
	retired := n.fleet.Adopt(charter, plan)
	n.regions = map[*fleet.Region]*regionState{}
	for _, s := range sorted.Values(n.fleet.Sites) {
		if n.peers[s.Node] == nil {
			n.peers[s.Node] = n.newPeer(s)
		}
	}
	for _, gone := range retired {
		n.retire(gone)
	}
	for _, peer := range sorted.Values(n.peers) {
		if peer.Open && !slices.Contains(n.fleet.Neighbours, peer.Site) {
			n.closeContact(peer)
		}
	}
	n.links.SetPlan(plan)
	for _, c := range sorted.Values(n.opened) {
		// The plan may name a site before the fleet does, and its contact be open already.
		if peer := n.peers[c.To]; peer != nil && !peer.Open && slices.Contains(n.fleet.Neighbours, peer.Site) {
			linkUser{n}.Opened(c.To, c)
		}
	}
	n.flood.Rechartered(was.Keys.Version != n.fleet.Self.Keys.Version)
	if n.noteKeys != nil {
		n.noteKeys()
	}
}

// retire forgets a site that has left the fleet.
func (n *Node) retire(gone *fleet.Site) {
	n.closeContact(n.peers[gone.Node])
	delete(n.peers, gone.Node)
	n.flood.Forget(gone.Node)
	for _, p := range n.hold.OwedTo(gone.Node) {
		n.hold.Release(p, gone.Node, span.Whole(p.Count))
	}
	n.want(gone, message.Shipment{})
}
