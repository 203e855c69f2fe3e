package schedule

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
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
	// Leaves is when the first of it is sent, and Left when the last has been. It may reach the sender long after the contact opens.
	Leaves, Left time.Time
}

// Cargo is one job's share of a contact.
type Cargo struct {
	Cluster  contact.Node
	App      string
	Priority message.Priority
	Bytes    int64
	// Left is when the last of them has been sent.
	Left time.Time
	rank place
}

// Outlook is how and when an app's patches should reach a cluster.
type Outlook struct {
	// Arrives is zero if no planned contact can carry them. It is in the past
	// if they should be there, and word of that has not come back.
	Arrives time.Time
	// Bytes are those not yet known to be on the cluster.
	Bytes int64
	// Earlier are those of Bytes that lead only to earlier versions.
	Earlier int64
	// Route is the way that the last piece takes.
	Route  []Hop
	Places []Place
	// Delays is set only by Quote, on the first of its clusters in each region.
	Delays []Delay
}

// Outlook covers some of one cluster's jobs.
func (b *Booking) Outlook(cluster *fleet.Site, jobs []*fleet.Job) (result Outlook) {
	last := &outcome{arrives: -never}
	for _, j := range jobs {
		if b.outcomes[j].arrives > last.arrives {
			last = b.outcomes[j]
		}
	}
	switch last.arrives {
	case -never:
		result.Arrives = fleet.Later(cluster.KnownAt, cluster.PresumedAt)
	case never:
	default:
		result.Arrives, result.Route = b.time(last.arrives), last.route
	}
	for _, s := range append(slices.DeleteFunc(slices.Clone(cluster.Region.Relays), func(s *fleet.Site) bool { return s == cluster }), cluster) {
		place := Place{Node: s.Node, AsOf: s.KnownAt}
		for _, j := range jobs {
			for i, p := range j.Patches {
				place.Held += pieces.Bytes(p.Size, s.Has[p.Short])
				for _, c := range b.in.flying[p.Short] {
					if c.to.Node == s.Node {
						place.Sending += pieces.Bytes(p.Size, c.pieces.Minus(s.Has[p.Short]))
					}
				}
				if s == cluster && i < len(j.Patches)-j.Continued {
					result.Earlier = result.Bytes
				}
				if s == cluster {
					result.Bytes += pieces.Bytes(p.Size, b.fleet.Unconfirmed(cluster, p))
				}
			}
		}
		if place.Held+place.Sending > 0 {
			result.Places = append(result.Places, place)
		}
	}
	return result
}

// Covers reports whether a job was known when the booking was made.
func (b *Booking) Covers(j *fleet.Job) bool { return b.outcomes[j] != nil }

// Loads lists the coming contacts that have bookings.
func (b *Booking) Loads() (loads []Load) {
	for _, l := range b.edges {
		for _, s := range l.windows {
			if len(s.cargo) > 0 && s.contact.End.After(b.Made) {
				loads = append(loads, Load{Contact: s.contact, Cargo: s.cargo, Leaves: b.time(s.loaded.from), Left: b.time(s.loaded.to)})
			}
		}
	}
	return loads
}

// Delay is how much later a job would arrive.
type Delay struct {
	Cluster contact.Node
	App     string
	By      time.Duration
}

// noticeableDelay is more than two bookings differ by merely from their age.
const noticeableDelay = 2 * time.Minute

// DelaysSince leaves out the jobs that the extra ones follow.
func (b *Booking) DelaysSince(before *Booking, extras []*fleet.Job) (delays []Delay) {
	for _, cluster := range b.in.Region.Clusters {
		own := slices.IndexFunc(extras, func(j *fleet.Job) bool { return j.Cluster == cluster })
		for _, j := range cluster.Jobs {
			was, is := before.outcomes[j], b.outcomes[j]
			if was == nil || was.arrives == -never || is.arrives == never || own >= 0 && j.App == extras[own].App {
				continue
			}
			if by := b.time(is.arrives).Sub(before.time(was.arrives)); by > noticeableDelay {
				delays = append(delays, Delay{Cluster: cluster.Node, App: j.App, By: by.Round(time.Second)})
			}
		}
	}
	return delays
}
