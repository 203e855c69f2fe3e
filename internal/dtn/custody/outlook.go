package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// Hop is one step of a booked route.
type Hop struct {
	From, To        contact.Node
	Leaves, Arrives time.Time
}

// Place is how much of a job one site holds, or has been sent.
type Place struct {
	Node          contact.Node
	Held, Sending int64
	// AsOf is when the site last said what it holds.
	AsOf time.Time
}

// Load is what one contact is booked to carry.
type Load struct {
	Contact contact.Contact
	Cargo   []Cargo
}

// Cargo is one job's share of a contact.
type Cargo struct {
	Cluster  contact.Node
	App      string
	Priority message.Priority
	Bytes    int64
}

// Loads lists the coming contacts that have bookings, in order of start.
func (n *Node) Loads() (loads []Load) {
	seen := map[*region]bool{}
	for _, cluster := range n.clusters {
		if seen[cluster.region] {
			continue
		}
		seen[cluster.region] = true
		b := n.recentBooking(cluster.region)
		for _, l := range b.lanes {
			for _, s := range l.slots {
				if len(s.cargo) > 0 && s.contact.End.After(b.made) {
					loads = append(loads, Load{Contact: s.contact, Cargo: s.cargo})
				}
			}
		}
	}
	slices.SortStableFunc(loads, func(a, b Load) int { return a.Contact.Start.Compare(b.Contact.Start) })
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
	for _, relay := range n.relays {
		if !relay.stockAt.IsZero() {
			uses = append(uses, RelayUse{
				Node: relay.Node, Custody: relay.custody, Cached: relay.cached, Reserved: relay.reserved, Status: relay.status, AsOf: relay.stockAt,
			})
		}
	}
	return uses
}

// Outlook is how and when an app's patches should reach a cluster.
type Outlook struct {
	// Arrives is zero if no planned contact can carry them. It is in the past
	// if they should be there, and word of that has not come back.
	Arrives time.Time
	// Bytes are those not yet known to be on the cluster.
	Bytes int64
	// Route is the way that the last piece takes.
	Route  []Hop
	Places []Place
	// Delays is set only by Quote, on the first of its clusters in each region.
	Delays []Delay
}

// outlookLife is how old a booking may be when it is read for a forecast.
const outlookLife = time.Minute

func (n *Node) recentBooking(r *region) *booking {
	if b := r.booking; b != nil && (b.changes == r.changes && n.Now().Sub(b.made).Abs() < 10*outlookLife || n.Now().Sub(b.made).Abs() < outlookLife) {
		return b
	}
	return n.book(r, nil)
}

// Outlook covers an app's shipped patches. It is false if there are none.
func (n *Node) Outlook(to contact.Node, app string) (Outlook, bool) {
	cluster := n.sites[to]
	if cluster == nil {
		return Outlook{}, false
	}
	jobs := cluster.jobsOf(app)
	if len(jobs) == 0 {
		return Outlook{}, false
	}
	b := n.recentBooking(cluster.region)
	if b.outcomes[jobs[0]] == nil {
		b = n.book(cluster.region, nil)
	}
	return b.outlook(cluster, jobs), true
}

// Route is the soonest way to a site for a notice that leaves at a given time.
func (n *Node) Route(to contact.Node, leaving time.Time) (route []Hop) {
	for _, c := range n.routes(n.self.Node, to, leaving).Path(to) {
		leaves := later(leaving, c.Start)
		leaving = leaves.Add(c.Delay)
		route = append(route, Hop{From: c.From, To: c.To, Leaves: leaves, Arrives: leaving})
	}
	return route
}

func (d *demand) jobsOf(app string) []*job {
	return slices.DeleteFunc(slices.Clone(d.jobs), func(j *job) bool { return j.app != app })
}

func (b *booking) outlook(cluster *site, jobs []*job) (result Outlook) {
	last := &outcome{arrives: -never}
	for _, j := range jobs {
		if b.outcomes[j].arrives > last.arrives {
			last = b.outcomes[j]
		}
	}
	switch last.arrives {
	case -never:
		result.Arrives = cluster.knownAt
	case never:
	default:
		result.Arrives, result.Route = b.time(last.arrives), last.route
	}
	for _, s := range append(slices.DeleteFunc(slices.Clone(cluster.region.relays), func(s *site) bool { return s == cluster }), cluster) {
		place := Place{Node: s.Node, AsOf: s.knownAt}
		for _, j := range jobs {
			for _, p := range j.patches {
				place.Held += bytesOf(p.size, s.has[p.short])
				for _, c := range b.flying[p.short] {
					if c.stop.site == s {
						place.Sending += bytesOf(p.size, c.pieces.minus(s.has[p.short]))
					}
				}
				if s == cluster {
					result.Bytes += bytesOf(p.size, b.node.lacks(cluster, p))
				}
			}
		}
		if place.Held+place.Sending > 0 {
			result.Places = append(result.Places, place)
		}
	}
	return result
}
