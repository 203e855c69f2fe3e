// Package share cuts the charter into what each site needs of it, and works out the slices
// that bring a site's share up to date. It has no clock, disk or link.
//
// Relays that have links to each other form a backbone. A cluster needs its own links, and
// those of the backbones that it touches. A relay needs all that its backbone's clusters do.
package share

import (
	"crypto/sha256"
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

const (
	// The clusters of a backbone know each other's keys, and so can open each other's waves,
	// if there are no more than mostAcquainted.
	mostAcquainted = 128
	// Every site knows every relay if there are no more than fewRelays. A site behind a gateway
	// can then be moved to one that it has never had contacts with.
	fewRelays = 16
)

// Atlas is a whole charter, indexed by site. It never changes, so it is safe to share.
type Atlas struct {
	charter message.Charter
	plan    *contact.Plan
	// planVersion is the charter's PlanAsOf.
	planVersion uint64
	ground      contact.Node
	relays      []contact.Node
	sites       map[contact.Node]*site
}

type site struct {
	message.Member
	// place is its index in the charter.
	place int
	// linked are the members that it has a link to or from.
	linked []contact.Node
	// backbones are a relay's own, or those that a cluster touches.
	backbones []*backbone
	// sums has the hash of its record in each form.
	sums [forms]digest.Sum
	*scope
	members digest.Sum
}

type backbone struct {
	relays, clusters []contact.Node
	// scope is that of each of its relays.
	scope *scope
}

// scope is what a share covers. Its lists are in order.
type scope struct {
	// near are the sites between which it has every link, and known all its members.
	near, known []contact.Node
	links       []contact.Link
	plan        digest.Sum
}

// form is how much of a member's record a share has. What it leaves out would only be news to those who have no use for it.
type form int

const (
	own form = iota
	near
	far
	forms
)

func (f form) of(m message.Member) message.Member {
	if f >= near {
		m.Machines = 0
	}
	if f == far {
		m.Bearers, m.Carrier, m.Statements = nil, contact.Carrier{}, signing.Drawn(m.Statements)
	}
	return m
}

// NewAtlas indexes a charter, with plan in the place of its own.
func NewAtlas(charter message.Charter, plan *contact.Plan) *Atlas {
	a := survey(charter, plan)
	for _, s := range a.sites {
		for f := range forms {
			s.sums[f] = digest.Of(wire.Encode(f.of(s.Member)))
		}
	}
	for _, s := range a.sites {
		if s.Node != a.ground {
			s.scope = a.scopeOf(s)
			s.members = sumOfMembers(s.known, func(node contact.Node) digest.Sum { return a.sites[node].sums[s.formOf(node)] }, charter.Retired)
		}
	}
	return a
}

// Cut is one site's share of a whole charter, and its plan. The ground's is all of it.
func Cut(charter message.Charter, plan *contact.Plan, node contact.Node) (message.Charter, *contact.Plan) {
	a := survey(charter, plan)
	if s := a.sites[node]; s != nil && node != a.ground {
		s.scope = a.scopeOf(s)
	}
	return a.Share(node)
}

// survey finds the backbones.
func survey(charter message.Charter, plan *contact.Plan) *Atlas {
	a := &Atlas{charter: charter, plan: plan.Planned(), planVersion: charter.PlanAsOf(), ground: charter.Ground().Node, sites: make(map[contact.Node]*site, len(charter.Members))}
	for place, member := range charter.Members {
		a.sites[member.Node] = (&site{Member: member, place: place})
		if member.Role == message.Relay {
			a.relays = append(a.relays, member.Node)
		}
	}
	routed := plan.WithBearers(charter.Bearers())
	for _, member := range charter.Members {
		from := a.sites[member.Node]
		for _, node := range routed.Neighbours(member.Node) {
			if to := a.sites[node]; to != nil {
				from.linked, to.linked = append(from.linked, node), append(to.linked, from.Node)
			}
		}
	}
	for _, relay := range a.relays {
		if a.sites[relay].backbones == nil {
			a.trace(a.sites[relay])
		}
	}
	return a
}

func (a *Atlas) trace(first *site) {
	b := &backbone{relays: []contact.Node{first.Node}}
	first.backbones = []*backbone{b}
	for k := 0; k < len(b.relays); k++ {
		for _, node := range a.sites[b.relays[k]].linked {
			s := a.sites[node]
			if node == a.ground || slices.Contains(s.backbones, b) {
				continue
			}
			s.backbones = append(s.backbones, b)
			if s.Role == message.Relay {
				b.relays = append(b.relays, node)
			} else {
				b.clusters = append(b.clusters, node)
			}
		}
	}
}

func (a *Atlas) scopeOf(s *site) *scope {
	if s.Role != message.Relay {
		var acquainted []contact.Node
		for _, b := range s.backbones {
			if len(b.clusters) <= mostAcquainted {
				acquainted = append(acquainted, b.clusters...)
			}
		}
		return a.scopeAround([]contact.Node{s.Node}, acquainted)
	}
	b := s.backbones[0]
	if b.scope == nil {
		b.scope = a.scopeAround(slices.Concat(b.relays, b.clusters), nil)
	}
	return b.scope
}

// scopeAround covers some sites, their neighbours and their backbones.
func (a *Atlas) scopeAround(centre, acquainted []contact.Node) *scope {
	nodes, backbones := slices.Concat(centre, []contact.Node{a.ground}), map[*backbone]bool{}
	for _, node := range centre {
		nodes = append(nodes, a.sites[node].linked...)
		for _, b := range a.sites[node].backbones {
			backbones[b] = true
		}
	}
	for b := range backbones {
		nodes = append(nodes, b.relays...)
	}
	if len(a.relays) <= fewRelays {
		acquainted = append(acquainted, a.relays...)
	}
	s := &scope{near: inOrder(nodes)}
	s.known, s.links = inOrder(slices.Concat(s.near, acquainted)), a.plan.Among(s.near)
	s.plan = a.plan.Digest(s.links)
	return s
}

func inOrder(nodes []contact.Node) []contact.Node {
	slices.Sort(nodes)
	return slices.Clip(slices.Compact(nodes))
}

func has(nodes []contact.Node, node contact.Node) bool {
	_, found := slices.BinarySearch(nodes, node)
	return found
}

func (s *site) formOf(node contact.Node) form {
	switch {
	case node == s.Node:
		return own
	case has(s.near, node):
		return near
	}
	return far
}

// cut is nil for the ground, and for a node that is no member.
func (a *Atlas) cut(node contact.Node) *site {
	if s := a.sites[node]; s != nil && s.scope != nil {
		return s
	}
	return nil
}

// records gives some members as a site's share has them, in the charter's order.
func (a *Atlas) records(s *site, nodes []contact.Node) (members []message.Member) {
	for _, node := range nodes {
		members = append(members, s.formOf(node).of(a.sites[node].Member))
	}
	slices.SortFunc(members, func(x, y message.Member) int { return a.sites[x.Node].place - a.sites[y.Node].place })
	return members
}

// Share is what a site needs of the charter, and its plan. The ground needs all of it.
func (a *Atlas) Share(node contact.Node) (message.Charter, *contact.Plan) {
	s, share := a.cut(node), a.charter
	if s == nil {
		return share, a.plan
	}
	plan := a.plan.Only(s.links)
	share.PlanVersion = a.planVersion
	if share.Version == 1 {
		share.PlanVersion = 0 // the same, and as an installation has always had it
	}
	share.Members, share.Plan = a.records(s, s.known), plan.Encode()
	return share, plan
}

// Routes reports whether a site's share has links of another.
func (a *Atlas) Routes(node, other contact.Node) bool {
	s := a.cut(node)
	return s == nil || has(s.near, other)
}

// Knows reports whether a site's share has another's keys.
func (a *Atlas) Knows(node, other contact.Node) bool {
	s := a.cut(node)
	return s == nil || has(s.known, other)
}

// Near lists the sites for which Routes is true, unless the node has no share and so routes to all.
func (a *Atlas) Near(node contact.Node) (sites []contact.Node, cut bool) {
	if s := a.cut(node); s != nil {
		return s.near, true
	}
	return nil, false
}

// MembersDigest names the members of a share.
func MembersDigest(share message.Charter) digest.Sum {
	sums := make(map[contact.Node]digest.Sum, len(share.Members))
	for _, member := range share.Members {
		sums[member.Node] = digest.Of(wire.Encode(member))
	}
	return sumOfMembers(slices.Sorted(maps.Keys(sums)), func(node contact.Node) digest.Sum { return sums[node] }, share.Retired)
}

func sumOfMembers(nodes []contact.Node, sum func(contact.Node) digest.Sum, retired []contact.Node) digest.Sum {
	data := wire.Encode(append([]contact.Node{}, retired...))
	for _, node := range nodes {
		one := sum(node)
		data = append(data, one[:]...)
	}
	return sha256.Sum256(data)
}

// PlanDigest names the plan of a share.
func PlanDigest(plan *contact.Plan) digest.Sum { return plan.Digest(plan.Links()) }
