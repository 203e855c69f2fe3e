package fleet

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
)

// Detached is a copy of all that the booking of one region reads, for use off the loop.
// It shares with the fleet only what is replaced and never changed, so a field of a
// Site that is changed in place, and that a booking reads, must be copied here.
type Detached struct {
	*Fleet
	Region *Region
	// These lead from each copy to what it was made from.
	SiteOf  map[*Site]*Site
	JobOf   map[*Job]*Job
	PatchOf map[*pieces.Patch]*pieces.Patch

	patches map[*pieces.Patch]*pieces.Patch
}

// Detach copies a region.
func (f *Fleet) Detach(r *Region) *Detached {
	d := &Detached{
		Fleet: new(*f), Region: new(Region), SiteOf: map[*Site]*Site{}, JobOf: make(map[*Job]*Job, r.Jobs()),
		PatchOf: map[*pieces.Patch]*pieces.Patch{}, patches: map[*pieces.Patch]*pieces.Patch{},
	}
	d.Sites, d.searches = map[contact.Node]*Site{}, map[search]contact.Routes{}
	originals := slices.Concat([]*Site{f.Self, f.Ground}, r.Relays, r.Clusters)
	for _, s := range originals {
		if d.Sites[s.Node] == nil {
			d.Sites[s.Node] = new(*s)
			d.SiteOf[d.Sites[s.Node]] = s
		}
	}
	d.Self, d.Ground, d.Neighbours = d.Sites[f.Self.Node], d.Sites[f.Ground.Node], d.copies(r.Peers)
	*d.Region = Region{Relays: d.copies(r.Relays), Clusters: d.copies(r.Clusters), Peers: d.Neighbours, jobs: r.jobs}
	d.Relays, d.Clusters = d.Region.Relays, d.Region.Clusters
	d.countHeard()
	d.Restarts.Count *= d.heard() / f.heard()
	for _, s := range d.Sites {
		s.Onward, s.told, s.Jobs, s.Landed, s.Regions, s.Region = d.onward(s), nil, nil, nil, nil, nil
		s.presumed, s.Ways, s.Ahead = maps.Clone(s.presumed), d.ways(s), nil
	}
	for _, s := range d.Region.Clusters {
		s.Region = d.Region
		for _, j := range d.SiteOf[s].Jobs {
			s.Jobs = append(s.Jobs, d.job(j, s))
		}
		for _, j := range d.SiteOf[s].Ahead {
			s.Ahead = append(s.Ahead, d.job(j, s))
		}
	}
	for _, s := range d.Sites {
		s.Has, s.Owes = d.holdings(s)
	}
	return d
}

func (d *Detached) copies(sites []*Site) (list []*Site) {
	for _, s := range sites {
		if copied := d.Sites[s.Node]; copied != nil {
			list = append(list, copied)
		}
	}
	return list
}

// onward is the copies of the sites that one can transmit to. The ground's may be thousands, and the region's few.
func (d *Detached) onward(from *Site) []*Site {
	if len(from.Onward) <= len(d.Sites) {
		return d.copies(from.Onward)
	}
	return slices.DeleteFunc(sorted.Values(d.Sites), func(s *Site) bool { return !from.sendsTo(s) })
}

// ways copies a site's to the region's sites. The ground has some to every relay.
func (d *Detached) ways(from *Site) map[contact.Node][]link.Way {
	if len(from.Ways) <= len(d.Sites) {
		return maps.Clone(from.Ways)
	}
	ways := map[contact.Node][]link.Way{}
	for node := range d.Sites {
		if some, known := from.Ways[node]; known {
			ways[node] = some
		}
	}
	return ways
}

func (d *Detached) job(j *Job, cluster *Site) *Job {
	copied := new(*j)
	copied.Cluster, copied.Patches = cluster, make([]*pieces.Patch, len(j.Patches))
	for i, p := range j.Patches {
		copied.Patches[i] = d.Patch(p)
		if priority, wanted := p.Wanted[cluster.Node]; wanted {
			copied.Patches[i].Wanted[cluster.Node] = priority
		}
	}
	d.JobOf[copied] = j
	return copied
}

// Patch is the copy of one. Only the region's clusters want it.
func (d *Detached) Patch(p *pieces.Patch) *pieces.Patch {
	if d.patches[p] == nil {
		copied := new(*p)
		copied.Held, copied.Claims, copied.Wanted = slices.Clone(p.Held), p.Claims.Clone(), map[contact.Node]message.Priority{}
		d.patches[p], d.PatchOf[copied] = copied, p
	}
	return d.patches[p]
}

// holdings copies what a cluster has, or what a relay has of the region's patches.
func (d *Detached) holdings(s *Site) (has map[digest.Short]span.Set, owes map[digest.Short]pieces.Claims) {
	has, owes = map[digest.Short]span.Set{}, map[digest.Short]pieces.Claims{}
	take := func(short digest.Short) {
		if some, listed := s.Has[short]; listed {
			has[short] = slices.Clone(some)
		}
		if claims := s.Owes[short]; len(claims) > 0 {
			owes[short] = claims.Clone()
		}
	}
	if s.Role == message.Cluster {
		for short := range s.Has {
			take(short)
		}
		return has, owes
	}
	for p := range d.patches {
		take(p.Short)
	}
	return has, owes
}
