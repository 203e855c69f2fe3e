package schedule

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
)

// Round is one booking of a region, and the queues that follow from it.
type Round struct {
	Queues  map[*fleet.Site]Queue
	Booking *Booking
	Order   Order
}

// Detach copies an input, and returns a function that makes its Round. That
// function may run off the loop, and its result names the fleet's own sites, jobs and patches.
func Detach(live *Input) func() Round { return DetachWith(live, live.Fleet.Detach(live.Region)) }

// DetachWith is Detach for a region that has just been copied. Several may be copied at once, since that only reads the fleet.
func DetachWith(live *Input, d *fleet.Detached) func() Round {
	in := detach(live, d)
	return func() Round {
		made := Queues(in)
		queues, bookings := map[*fleet.Site]Queue{}, []*Booking{made.Booking}
		for peer, q := range made.Queues {
			q.Parcels = slices.Clone(q.Parcels)
			for k, p := range q.Parcels {
				q.Parcels[k].Patch = d.PatchOf[p.Patch]
			}
			queues[d.SiteOf[peer]] = q
			if !slices.Contains(bookings, q.booked) {
				bookings = append(bookings, q.booked)
			}
		}
		for _, b := range bookings {
			b.attach(d, live)
		}
		made.Queues = queues
		return made
	}
}

// Copy is an input that may be booked off the loop. Its bookings name its own sites, jobs and patches.
func Copy(live *Input) *Input { return detach(live, live.Fleet.Detach(live.Region)) }

func detach(live *Input, d *fleet.Detached) *Input {
	in := *live
	links := linksAt{}
	for _, peer := range live.Region.Peers {
		link := linkAt{goodput: live.Links.Goodput(peer.Node), heard: live.Links.Heard(peer.Node), underWay: live.Links.UnderWay(peer.Node)}
		if peer.Open {
			link.room = live.Links.Room(peer.Node)
		}
		for _, run := range live.Links.Runs(peer.Node) {
			run.Sending = new(*run.Sending)
			run.Patch = d.Patch(run.Patch)
			link.runs = append(link.runs, run)
		}
		links[peer.Node] = link
	}
	in.Fleet, in.Region, in.Links, in.Usage = d.Fleet, d.Region, links, maps.Clone(live.Usage)
	return &in
}

// attach makes what is read of a finished booking name the originals, without reading those.
func (b *Booking) attach(d *fleet.Detached, live *Input) {
	accounts, outcomes := make(map[*pieces.Patch]*account, len(b.accounts)), make(map[*fleet.Job]*outcome, len(b.outcomes))
	for p, a := range b.accounts {
		for k, one := range a.bound {
			a.bound[k].via, a.bound[k].cluster = d.SiteOf[one.via], d.SiteOf[one.cluster]
		}
		a.patch, a.copies, a.stays = d.PatchOf[p], nil, nil
		accounts[a.patch] = a
	}
	for j, result := range b.outcomes {
		outcomes[d.JobOf[j]] = result
	}
	in := *live
	in.flying = b.in.flying
	b.in, b.fleet, b.accounts, b.outcomes, b.latest, b.jobs = &in, live.Fleet, accounts, outcomes, nil, nil
}

// linksAt is Links at one moment.
type linksAt map[contact.Node]linkAt

type linkAt struct {
	goodput  float64
	room     int64
	heard    time.Time
	runs     []fleet.Run
	underWay map[digest.Short]span.Set
}

func (l linksAt) Goodput(peer contact.Node) float64                    { return l[peer].goodput }
func (l linksAt) Room(peer contact.Node) int64                         { return l[peer].room }
func (l linksAt) Heard(peer contact.Node) time.Time                    { return l[peer].heard }
func (l linksAt) Runs(peer contact.Node) []fleet.Run                   { return l[peer].runs }
func (l linksAt) UnderWay(peer contact.Node) map[digest.Short]span.Set { return l[peer].underWay }
