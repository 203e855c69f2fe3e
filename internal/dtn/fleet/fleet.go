// Package fleet is what one node knows of the fleet: the sites and links in the
// charter, what each cluster wants, and what each site is believed to hold.
// It has no clock, disk or link: custody tells it the news, and schedule reads it.
package fleet

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/share"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
)

// Fleet is the charter, indexed from this node's point of view.
type Fleet struct {
	node         contact.Node
	Charter      message.Charter
	Plan         *contact.Plan
	Router       *contact.Router
	Sites        map[contact.Node]*Site
	Self, Ground *Site
	Bounds       Bounds
	Restarts     Restarts
	// Shares is set only at the ground, and says what the others know.
	Shares     *share.History
	wayChanges uint64
	// inventoried counts the Clusters of which an inventory has come.
	inventoried int
	// searches remembers routes, since jobs and forecasts ask for the same often.
	toward   map[contact.Node][]*Site
	searches map[search]contact.Routes
	// followers is nil once the neighbours have changed.
	followers *followers
	// These lists are in order of node number. Clusters are all the destinations,
	// and so include the relays.
	Neighbours, Clusters, Relays []*Site
}

// New is empty until Adopt.
func New(self contact.Node) *Fleet { return &Fleet{node: self, Bounds: UsualBounds} }

// Adopt takes up a charter. It keeps what is known of the sites that stay, and
// returns those that have left.
func (f *Fleet) Adopt(charter message.Charter, plan *contact.Plan) (retired []*Site) {
	f.Retime(charter, plan)
	retired = f.listSites()
	f.countHeard()
	f.findRegions()
	for _, peer := range f.Neighbours {
		peer.Reaches = reachableFrom(peer, f.Self)
	}
	f.toward, f.followers = nil, nil
	return retired
}

// Retime is Adopt for a charter with the same members and the same links. Regions and routes stay.
func (f *Fleet) Retime(charter message.Charter, plan *contact.Plan) {
	f.Charter, f.Plan, f.Router, f.searches = charter, plan, charter.Router(plan), map[search]contact.Routes{}
	for _, s := range f.Relays {
		s.silent = time.Time{}
	}
}

// Meet makes a neighbour of a site that a link has found outside the plan. It
// reports whether the site was none before.
func (f *Fleet) Meet(peer *Site) bool {
	if peer.Reaches != nil {
		return false
	}
	peer.Reaches = reachableFrom(peer, f.Self)
	peer.Reaches[f.Ground.Node] = peer.Role != message.Cluster
	f.Neighbours, f.toward, f.followers = append(slices.Clip(f.Neighbours), peer), nil, nil
	peer.joinPeers()
	return true
}

// Toward lists the neighbours that reach a node.
func (f *Fleet) Toward(to contact.Node) []*Site {
	if f.toward == nil {
		f.toward = map[contact.Node][]*Site{}
		for _, peer := range f.Neighbours {
			for node, reached := range peer.Reaches {
				if reached {
					f.toward[node] = append(f.toward[node], peer)
				}
			}
		}
	}
	return f.toward[to]
}

func (f *Fleet) listSites() (retired []*Site) {
	known := f.Sites
	f.Sites = map[contact.Node]*Site{}
	self, _ := f.Charter.Member(f.node)
	for _, member := range f.Charter.Members {
		if self.Role == message.Cluster && member.Role == message.Cluster && !f.linked(member.Node) {
			continue // clusters forward nothing, so it can never matter here
		}
		s := known[member.Node]
		if s == nil {
			s = &Site{belief: belief{Has: map[digest.Short]span.Set{}, Owes: map[digest.Short]pieces.Claims{}}}
		}
		s.Member, f.Sites[member.Node] = member, s
	}
	for _, s := range sorted.Values(known) {
		switch {
		case s == f.Self:
			// A retired site goes on running what it has.
			f.Sites[s.Node] = s
		case f.Sites[s.Node] == nil:
			retired = append(retired, s)
		}
	}
	f.Self, f.Ground = f.Sites[f.node], f.Sites[f.Charter.Ground().Node]
	f.Neighbours, f.Clusters, f.Relays = nil, nil, nil
	for _, s := range sorted.Values(f.Sites) {
		s.Onward, s.Region, s.silent, s.Reaches, s.told = nil, nil, time.Time{}, nil, nil
		for _, node := range f.Plan.Neighbours(s.Node) {
			if next := f.Sites[node]; next != nil {
				s.Onward = append(s.Onward, next)
			}
		}
		switch s.Role {
		case message.Cluster:
			f.Clusters = append(f.Clusters, s)
		case message.Relay:
			f.Relays, f.Clusters = append(f.Relays, s), append(f.Clusters, s)
		}
	}
	f.Neighbours = f.Self.Onward
	return retired
}

// linked reports whether a node is this one, or has a link from it or to it.
func (f *Fleet) linked(node contact.Node) bool {
	self := f.node
	return node == self || slices.Contains(f.Plan.Neighbours(self), node) || slices.Contains(f.Plan.Neighbours(node), self)
}

func reachableFrom(peer, without *Site) map[contact.Node]bool {
	reached := map[contact.Node]bool{peer.Node: true}
	for todo := []*Site{peer}; len(todo) > 0; todo = todo[1:] {
		if todo[0].Role != message.Relay {
			continue
		}
		for _, next := range todo[0].Onward {
			if next != without && !reached[next.Node] {
				reached[next.Node] = true
				todo = append(todo, next)
			}
		}
	}
	return reached
}

// Tells reports whether a cluster's shipments come to a relay. They go only where they
// can be passed on, so a relay on another branch never learns what the cluster wants.
func (f *Fleet) Tells(relay, cluster *Site) bool {
	if cluster.told == nil {
		cluster.told = map[*Site]bool{f.Ground: true}
		for todo := []*Site{f.Ground}; len(todo) > 0; todo = todo[1:] {
			for _, node := range f.Router.Onward(todo[0].Node, cluster.Node) {
				if next := f.Sites[node]; next != nil && next.Role == message.Relay && !cluster.told[next] && f.leads(next, cluster, todo[0]) {
					cluster.told[next], todo = true, append(todo, next)
				}
			}
		}
	}
	return cluster.told[relay]
}

// leads is reachableFrom, for one site.
func (f *Fleet) leads(relay, to, without *Site) bool {
	reached := []contact.Node{without.Node, relay.Node}
	for k := 1; k < len(reached); k++ {
		for _, next := range f.Router.Onward(reached[k], to.Node) {
			if !slices.Contains(reached, next) {
				reached = append(reached, next)
			}
		}
	}
	return slices.Contains(reached[1:], to.Node)
}

// Follows reports whether a relay has a use for a site's inventories. It frees space, and chooses what to
// forward, by those of the clusters that it leads to and of the relays that serve them too.
func (f *Fleet) Follows(relay, from *Site) bool {
	if f.Self == f.Ground {
		return f.Shares.Routes(relay.Node, from.Node)
	}
	return from.Region == relay.Region
}

// IsLastHop reports whether this node is a relay, and a site a cluster.
func (f *Fleet) IsLastHop(peer *Site) bool { return f.Self != f.Ground && peer.Role == message.Cluster }
