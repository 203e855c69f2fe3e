package schedule

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
)

// Booking a crowded region again, to forecast one deploy, would cost as much as all the work that
// waits there. So the deploy is booked alone, in what the standing booking's better jobs leave.

// insertion is what Insert adds to an Input.
type insertion struct {
	standing *Booking
	// apps are those that are booked, for each cluster.
	apps map[contact.Node][]string
	// patches are those of their jobs.
	patches map[digest.Short]bool
	// rank is the worst among their jobs.
	rank place
}

// Insert books some jobs, which may be extra ones, with the others of their apps and clusters.
func Insert(in *Input, standing *Booking, jobs []*fleet.Job) *Booking {
	ins, region := &insertion{standing: standing, apps: map[contact.Node][]string{}, patches: map[digest.Short]bool{}}, new(fleet.Region)
	var extra []*fleet.Job
	leading := map[contact.Node]bool{}
	for _, j := range jobs {
		if ins.apps[j.Cluster.Node] == nil {
			region.Clusters, leading[j.Cluster.Node] = append(region.Clusters, j.Cluster), true
			for _, relay := range in.Fleet.Router.Feeding(j.Cluster.Node) {
				leading[relay] = true
			}
		}
		ins.apps[j.Cluster.Node] = append(ins.apps[j.Cluster.Node], j.App)
		if !slices.Contains(j.Cluster.Jobs, j) {
			extra = append(extra, j)
		}
		for _, other := range j.Cluster.JobsOf(j.App) {
			for _, p := range other.Patches {
				ins.patches[p.Short] = true
			}
		}
	}
	onTheWay := func(sites []*fleet.Site) (kept []*fleet.Site) {
		for _, s := range sites {
			if leading[s.Node] {
				kept = append(kept, s)
			}
		}
		return kept
	}
	region.Relays, region.Peers = onTheWay(in.Region.Relays), onTheWay(in.Region.Peers)
	narrowed := *in
	narrowed.Region, narrowed.insertion = region, ins
	in = narrowed.withFlights()
	ranked := in.rankRegion(extra)
	for _, j := range ranked {
		if rank := j.plainRank(in.Now); rank.compare(ins.rank) > 0 {
			ins.rank = rank
		}
	}
	return in.book(ranked)
}

// plainRank can be compared between bookings, unlike a score, which allows for the other teams.
func (j *ranked) plainRank(now time.Time) place {
	return place{int(tier(j.Priority)), float64(j.remaining) / j.aging(now)}
}

// books reports whether a job belongs in the booking. A nil insertion takes all.
func (ins *insertion) books(cluster contact.Node, app string) bool {
	return ins == nil || slices.Contains(ins.apps[cluster], app)
}

// reserve takes from a new window the time that better jobs have in the standing booking.
func (b *Booking) reserve(s *window) *window {
	ins := b.in.insertion
	if ins == nil {
		return s
	}
	for _, booked := range ins.standing.loadedOn(s.contact.Link()) {
		if !booked.contact.Start.Before(s.contact.End) || !booked.contact.End.After(s.contact.Start) {
			continue
		}
		var ahead int64
		for _, cargo := range booked.cargo {
			if cargo.rank.compare(ins.rank) <= 0 && !ins.books(cargo.Cluster, cargo.App) {
				ahead += cargo.Bytes
			}
		}
		if from := b.at(ins.standing.time(booked.loaded.from)); ahead > 0 && len(s.free) > 0 {
			last := len(s.free) - 1
			begins := min(max(from, s.free[last].from), s.free[last].to)
			s.take(last, begins, max(0, float64(ahead)-(begins-from)*s.rate))
		}
	}
	return s
}

// loadedOn lists the windows of a link that have cargo.
func (b *Booking) loadedOn(link contact.Link) []*window {
	if b.loaded == nil {
		b.loaded = map[contact.Link][]*window{}
		for _, l := range b.edges {
			for _, s := range l.windows {
				if len(s.cargo) > 0 {
					b.loaded[s.contact.Link()] = append(b.loaded[s.contact.Link()], s)
				}
			}
		}
	}
	return b.loaded[link]
}
