package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
)

// Loads lists the coming contacts that have bookings, in order of start.
func (n *Node) Loads() (loads []schedule.Load) {
	seen := map[*fleet.Region]bool{}
	for _, cluster := range n.fleet.Clusters {
		if seen[cluster.Region] {
			continue
		}
		seen[cluster.Region] = true
		loads = append(loads, n.recentBooking(cluster.Region).Loads()...)
	}
	slices.SortStableFunc(loads, func(a, b schedule.Load) int { return a.Contact.Start.Compare(b.Contact.Start) })
	return loads
}

// RelayUse is how full a relay last said it was.
type RelayUse struct {
	Node                      contact.Node
	Custody, Cached, Reserved int64
	// Status is what it gave to SetStatus.
	Status []byte
	AsOf   time.Time
}

// Relays lists every relay that the ground has heard from.
func (n *Node) Relays() (uses []RelayUse) {
	for _, relay := range n.fleet.Relays {
		if !relay.InventoryAt.IsZero() {
			uses = append(uses, RelayUse{
				Node: relay.Node, Custody: relay.Custody, Cached: relay.Cached, Reserved: relay.Reserved, Status: relay.Status, AsOf: relay.InventoryAt,
			})
		}
	}
	return uses
}

// outlookLife is how old a booking may be when it is read for a forecast.
const outlookLife = time.Minute

func (n *Node) recentBooking(r *fleet.Region) *schedule.Booking {
	state := n.state(r)
	if b := state.booking; b != nil && (state.bookedAt == state.changes && n.links.Now().Sub(b.Made).Abs() < 10*outlookLife || n.links.Now().Sub(b.Made).Abs() < outlookLife) {
		return b
	}
	return n.remember(r, schedule.Book(n.input(r), nil))
}

// Outlook covers an app's shipped patches. It is false if there are none.
func (n *Node) Outlook(to contact.Node, app string) (schedule.Outlook, bool) {
	cluster := n.fleet.Sites[to]
	if cluster == nil {
		return schedule.Outlook{}, false
	}
	jobs := cluster.JobsOf(app)
	if len(jobs) == 0 {
		return schedule.Outlook{}, false
	}
	b := n.recentBooking(cluster.Region)
	if !b.Covers(jobs[0]) {
		b = n.remember(cluster.Region, schedule.Book(n.input(cluster.Region), nil))
	}
	return b.Outlook(cluster, jobs), true
}

// Route is the soonest way to a site for a notice that leaves at a given time.
func (n *Node) Route(to contact.Node, leaving time.Time) []schedule.Hop {
	return schedule.Hops(n.fleet.Routes(n.fleet.Self.Node, to, leaving).Path(to), leaving)
}

// Setback is schedule.Setback from this node.
func (n *Node) Setback(to contact.Node, route []schedule.Hop) (time.Duration, bool) {
	return schedule.Setback(n.Router(), contact.Link{From: n.fleet.Self.Node, To: to}, route, n.links.Now())
}
