package custody

import (
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// fleet is the charter, indexed from this node's point of view.
type fleet struct {
	charter      message.Charter
	plan         *contact.Plan
	sites        map[contact.Node]*site
	self, ground *site
	// searches remembers routes, since jobs and forecasts ask for the same often.
	searches map[search]contact.Routes
	// These lists are in order of node number. clusters are all the destinations,
	// and so include the relays.
	neighbours, clusters, relays []*site
}

// site is what this node knows of a member of the fleet.
type site struct {
	message.Member
	// onward are the sites that it can transmit to.
	onward []*site
	// reaches holds the sites that it can get something to without this node.
	reaches map[contact.Node]bool
	// region is nil for the ground.
	region *region

	belief
	demand
	neighbour
}

// region is a set of relays and clusters that share no link with the others,
// except through the ground. Each is scheduled alone.
type region struct {
	relays, clusters []*site
	booking          *booking
	served           map[share]service
	// changes counts the news that could alter what to send.
	changes uint64
}

// Charter is the newest one adopted. The ground changes it by posting a
// KindCharter notice to message.Everyone.
func (n *Node) Charter() message.Charter { return n.charter }

// Plan is the charter's contact plan.
func (n *Node) Plan() *contact.Plan { return n.plan }

func (n *Node) adopt(charter message.Charter) {
	plan, err := n.config.DecodePlan(charter.Plan)
	if err != nil {
		n.loop.Log().Error("the charter's contact plan is unreadable; keeping the last one", "error", err)
		if plan = n.plan; plan == nil {
			plan = new(contact.Plan)
		}
	}
	was, _ := n.charter.Member(n.config.Self)
	n.charter, n.plan, n.searches = charter, plan, map[search]contact.Routes{}
	n.config.Trust.Adopt(charter)
	n.listSites()
	n.findRegions()
	for _, s := range sortedValues(n.sites) {
		if s.open && !slices.Contains(n.neighbours, s) {
			n.closeContact(s)
		}
	}
	for _, peer := range n.neighbours {
		peer.reaches = n.reachableFrom(peer)
	}
	for _, p := range n.outbox.unsealed {
		p.parked = false
	}
	n.links.SetPlan(plan)
	if was.Keys.Version != n.self.Keys.Version {
		// Nodes that have this charter no longer take what the old key signed.
		for _, slot := range sortedSlots(n.outbox.posted) {
			n.queuePosting(n.outbox.posted[slot], false)
		}
	}
}

func (n *Node) listSites() {
	known := n.sites
	n.sites = map[contact.Node]*site{}
	self, _ := n.charter.Member(n.config.Self)
	for _, member := range n.charter.Members {
		if self.Role == message.Cluster && member.Role == message.Cluster && !n.linked(member.Node) {
			continue // clusters forward nothing, so it can never matter here
		}
		s := known[member.Node]
		if s == nil {
			s = n.newSite(member.Node)
		}
		s.Member, n.sites[member.Node] = member, s
	}
	for _, s := range sortedValues(known) {
		switch {
		case s == n.self:
			// A retired site goes on running what it has.
			n.sites[s.Node] = s
		case n.sites[s.Node] == nil:
			n.closeContact(s)
			n.retire(s)
		}
	}
	n.self, n.ground = n.sites[n.config.Self], n.sites[n.charter.Ground().Node]
	n.neighbours, n.clusters, n.relays = nil, nil, nil
	for _, s := range sortedValues(n.sites) {
		s.onward, s.region, s.silent, s.reaches = nil, nil, time.Time{}, nil
		for _, node := range n.plan.Neighbours(s.Node) {
			if next := n.sites[node]; next != nil {
				s.onward = append(s.onward, next)
			}
		}
		switch s.Role {
		case message.Cluster:
			n.clusters = append(n.clusters, s)
		case message.Relay:
			n.relays, n.clusters = append(n.relays, s), append(n.clusters, s)
		}
	}
	n.neighbours = n.self.onward
}

// linked reports whether a node is this one, or has a link from it or to it.
func (n *Node) linked(node contact.Node) bool {
	self := n.config.Self
	return node == self || slices.Contains(n.plan.Neighbours(self), node) || slices.Contains(n.plan.Neighbours(node), self)
}

func (n *Node) newSite(node contact.Node) *site {
	s := &site{}
	s.has, s.owes = map[digest.Short]spans{}, map[digest.Short]claims{}
	s.owed = n.owedTo(node)
	n.initNeighbour(s)
	return s
}

func (n *Node) findRegions() {
	for _, s := range n.clusters {
		s.region = &region{}
		if s.Role == message.Relay {
			s.region.relays = []*site{s}
		}
		if s.Role == message.Cluster || s != n.self {
			s.region.clusters = []*site{s}
		}
	}
	for _, relay := range n.relays {
		for _, next := range relay.onward {
			if into, from := relay.region, next.region; from != nil && from != into {
				into.relays, into.clusters = append(into.relays, from.relays...), append(into.clusters, from.clusters...)
				for _, moved := range slices.Concat(from.relays, from.clusters) {
					moved.region = into
				}
			}
		}
	}
}

func (n *Node) reachableFrom(peer *site) map[contact.Node]bool {
	reached := map[contact.Node]bool{peer.Node: true}
	for todo := []*site{peer}; len(todo) > 0; todo = todo[1:] {
		if todo[0].Role != message.Relay {
			continue
		}
		for _, next := range todo[0].onward {
			if next != n.self && !reached[next.Node] {
				reached[next.Node] = true
				todo = append(todo, next)
			}
		}
	}
	return reached
}

// nextContact is a link's contact that is open at a time, or else its next one.
func (n *Node) nextContact(from, to *site, at time.Time) (contact.Contact, bool) {
	return n.plan.Next(from.Node, to.Node, at)
}

// Arrival is the earliest that a notice leaving one site at a given time can
// reach another, by the plan.
func (n *Node) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	return n.routes(from, to, leaving).Arrival(to)
}

type search struct {
	from contact.Node
	at   int64
	// within is nil unless the search is confined to one region.
	within *region
}

// The ground remembers searches for every open pair's forecast, and other nodes
// only those of their latest bookings.
const groundSearchesPerSite, otherSearches = 64, 256

// routes is exact to the second, and for the sites in to's region.
func (n *Node) routes(from, to contact.Node, leaving time.Time) contact.Routes {
	key := search{from: from, at: leaving.Unix()}
	if s := n.sites[to]; s != nil && from == n.ground.Node {
		key.within = s.region
	}
	routes, known := n.searches[key]
	if known {
		return routes
	}
	limit := otherSearches
	if n.self == n.ground {
		limit = groundSearchesPerSite * len(n.sites)
	}
	if len(n.searches) >= limit {
		clear(n.searches)
	}
	routes = n.plan.Earliest(contact.Query{
		From: from, At: time.Unix(key.at, 0),
		Forwards: func(node contact.Node) bool {
			s := n.sites[node]
			return s != nil && s.Role == message.Relay
		},
		AvoidLink: func(l contact.Link) bool {
			s := n.sites[l.To]
			return key.within != nil && (s == nil || s.region != key.within)
		},
	})
	n.searches[key] = routes
	return routes
}
