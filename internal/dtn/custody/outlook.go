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
	for _, r := range n.fleet.Regions() {
		loads = append(loads, n.recentBooking(r, n.crowded(r)).Loads()...)
	}
	slices.SortStableFunc(loads, func(a, b schedule.Load) int { return a.Contact.Start.Compare(b.Contact.Start) })
	// A guest's trunk is booked by each of its regions.
	type window struct {
		link  contact.Link
		start int64
	}
	places, all := map[window]int{}, loads
	loads = nil
	for _, load := range all {
		key := window{load.Contact.Link(), load.Contact.Start.UnixMilli()}
		if at, listed := places[key]; listed {
			loads[at].Cargo, loads[at].Left = slices.Concat(loads[at].Cargo, load.Cargo), fleet.Later(loads[at].Left, load.Left)
		} else {
			places[key], loads = len(loads), append(loads, load)
		}
	}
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
func (n *Node) Relays() []RelayUse {
	uses := make([]RelayUse, 0, len(n.fleet.Relays))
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

func (n *Node) isRecent(state *regionState) bool {
	if state.booking == nil || state.bookedAt < state.outdated {
		return false
	}
	age := n.links.Now().Sub(state.booking.Made).Abs()
	return age < outlookLife || state.bookedAt == state.changes && age < 10*outlookLife
}

// recentBooking books a region unless that was done lately. In a hurry it takes the standing
// booking however old that is, and has a worker make the next.
func (n *Node) recentBooking(r *fleet.Region, hurried bool) *schedule.Booking {
	state := n.state(r)
	switch {
	case state.booking != nil && hurried:
		if age := n.links.Now().Sub(state.booking.Made).Abs(); !n.isRecent(state) || state.bookedAt != state.changes && age > replanGap {
			n.bookApart(r)
		}
	case !n.isRecent(state):
		n.book(r)
	}
	return state.booking
}

// book makes a booking that only forecasts will read.
func (n *Node) book(r *fleet.Region) *schedule.Booking {
	state := n.state(r)
	state.booking, state.bookedAt = schedule.Book(n.input(r), nil), state.changes
	return state.booking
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
	r := cluster.Region
	crowded := n.crowded(r)
	b := n.recentBooking(r, crowded)
	switch {
	case b.Covers(jobs[0]) && n.isRecent(n.state(r)):
	case crowded:
		b = schedule.Insert(n.input(r, cluster), b, jobs)
	default:
		b = n.book(r)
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
