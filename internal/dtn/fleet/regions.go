package fleet

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Bounds say when a fleet is too large to be booked in the plain way.
type Bounds struct {
	// Joined bounds a region that the ground makes by joining relays which have only clusters in
	// common. One ship that visits the next ocean would otherwise make a single booking of both.
	Joined int
	// A region with more than Crowded jobs is booked off the loop. Its links keep their queues meanwhile.
	Crowded int
}

// UsualBounds keep a booking on the loop to about 10 ms. See journal/bounded-regions.md.
var UsualBounds = Bounds{Joined: 64, Crowded: 300}

// Region is a set of relays and clusters that is booked together. Relays that have a link are
// always in one, and each destination is in just one.
type Region struct {
	// Relays are all that lead to its clusters, even those of other regions. Clusters are its destinations.
	Relays, Clusters []*Site
	// Peers are those of both that are this node's neighbours.
	Peers []*Site
	jobs  int
}

// findRegions joins those that share a link.
func (f *Fleet) findRegions() {
	for _, s := range f.Clusters {
		s.Region = &Region{}
		if s.Role == message.Relay {
			s.Region.Relays = []*Site{s}
		}
		if s.Role == message.Cluster || s != f.Self {
			s.Region.Clusters = []*Site{s}
		}
	}
	joinLinked(f.Relays)
	if f.Self == f.Ground {
		for _, whole := range f.Regions() {
			if len(whole.Clusters)-len(whole.Relays) > f.Bounds.Joined {
				f.divide(whole)
			}
		}
	}
	for _, s := range f.Clusters {
		s.Regions = []*Region{s.Region}
		s.Region.jobs += len(s.Jobs)
	}
	for _, r := range f.Regions() {
		for _, guest := range r.Relays {
			if guest.Region != r {
				guest.Regions = append(guest.Regions, r)
			}
		}
	}
	for _, peer := range f.Neighbours {
		peer.joinPeers()
	}
}

// Regions lists them all, in order of their first site.
func (f *Fleet) Regions() (regions []*Region) {
	seen := map[*Region]bool{}
	for _, s := range f.Clusters {
		if !seen[s.Region] {
			regions, seen[s.Region] = append(regions, s.Region), true
		}
	}
	return regions
}

func (s *Site) joinPeers() {
	for _, r := range s.Regions {
		r.Peers = append(r.Peers, s)
	}
}

// joinLinked is join for each link of some relays. It moves every site once, since thousands of relays may form one chain.
func joinLinked(relays []*Site) {
	within, parts := map[*Region]*Region{}, map[*Region][]*Region{}
	var whole func(*Region) *Region
	whole = func(r *Region) *Region {
		if within[r] == nil {
			return r
		}
		within[r] = whole(within[r])
		return within[r]
	}
	for _, relay := range relays {
		for _, next := range relay.Onward {
			if next.Region == nil {
				continue
			}
			if into, from := whole(relay.Region), whole(next.Region); into != from {
				within[from], parts[into] = into, append(parts[into], from)
			}
		}
	}
	var gather func(into, r *Region)
	gather = func(into, r *Region) {
		own := parts[r]
		delete(parts, r)
		for _, part := range own {
			join(into, part)
			gather(into, part)
		}
	}
	for _, relay := range relays {
		root := whole(relay.Region)
		gather(root, root)
	}
}

func join(into, from *Region) {
	if into == from {
		return
	}
	into.Relays, into.Clusters = append(into.Relays, from.Relays...), append(into.Clusters, from.Clusters...)
	for _, moved := range slices.Concat(from.Relays, from.Clusters) {
		moved.Region = into
	}
}

// divide makes bounded regions of one. Each cluster goes with the relay that has the most
// time with it, and the relays that share the most are then joined again while they fit.
func (f *Fleet) divide(whole *Region) {
	relays := slices.SortedFunc(slices.Values(whole.Relays), func(a, b *Site) int { return cmp.Compare(a.Node, b.Node) })
	for _, s := range relays {
		s.Region = &Region{Relays: []*Site{s}, Clusters: []*Site{s}}
	}
	type visit struct {
		relay   *Site
		seconds float64
	}
	visits := map[*Site][]visit{}
	for _, relay := range relays {
		for _, next := range relay.Onward {
			switch next.Role {
			case message.Relay:
				join(relay.Region, next.Region)
			case message.Cluster:
				visits[next] = append(visits[next], visit{relay, f.Plan.Length(relay.Node, next.Node).Seconds()})
			}
		}
	}
	shared := map[contact.Link]float64{}
	for _, cluster := range whole.Clusters {
		if cluster.Role != message.Cluster {
			continue
		}
		home := slices.MaxFunc(visits[cluster], func(a, b visit) int { return cmp.Compare(a.seconds, b.seconds) }).relay
		cluster.Region, home.Region.Clusters = home.Region, append(home.Region.Clusters, cluster)
		for _, v := range visits[cluster] {
			shared[contact.Link{From: min(home.Node, v.relay.Node), To: max(home.Node, v.relay.Node)}] += v.seconds
		}
	}
	for _, l := range slices.SortedFunc(maps.Keys(shared), func(a, b contact.Link) int { return cmp.Or(cmp.Compare(shared[b], shared[a]), a.Compare(b)) }) {
		if a, b := f.Sites[l.From].Region, f.Sites[l.To].Region; len(a.Clusters)-len(a.Relays)+len(b.Clusters)-len(b.Relays) <= f.Bounds.Joined {
			join(a, b)
		}
	}
	for _, cluster := range whole.Clusters {
		// Its guests are the relays that lead to it, however far off.
		for _, node := range f.Router.Feeding(cluster.Node) {
			if guest := f.Sites[node]; !slices.Contains(cluster.Region.Relays, guest) {
				cluster.Region.Relays = append(cluster.Region.Relays, guest)
			}
		}
	}
}

// Jobs counts those of all its clusters.
func (r *Region) Jobs() int { return r.jobs }

// SetJobs replaces a destination's.
func (s *Site) SetJobs(jobs []*Job) {
	if s.Region != nil {
		s.Region.jobs += len(jobs) - len(s.Jobs)
	}
	s.Jobs = jobs
}

// Alone is a cluster as if its region had no other.
func (s *Site) Alone() *Region {
	only := []*Site{s}
	return &Region{Relays: s.Region.Relays, Clusters: only, Peers: only, jobs: len(s.Jobs)}
}
