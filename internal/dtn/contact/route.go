package contact

import (
	"slices"
	"time"
)

// Query asks how soon a message can reach each node.
type Query struct {
	From Node
	At   time.Time
	// Size is the message's bytes. Each hop must carry it within one contact.
	Size int64
	// Forwards says which nodes, other than From, pass a message on. If it is
	// nil, all do.
	Forwards func(Node) bool
	// Avoid, unless nil, rules out contacts. On a repeating plan it must not
	// rule out all of a link's: use AvoidLink for that.
	Avoid     func(Contact) bool
	AvoidLink func(Link) bool
	// Onward, unless nil, lists in order the only neighbours of a node that are worth trying.
	Onward func(Node) []Node
}

// Routes is the tree of earliest arrivals that answers a Query.
type Routes struct {
	// reached begins with the query's own node. places is nil while that is short enough to look through.
	reached []arrival
	places  map[Node]int
}

// fewNodes is about as many as a search towards one site reaches.
const fewNodes = 4

func (r Routes) find(node Node) (arrival, int) {
	place, found := r.places[node]
	if r.places == nil {
		place = slices.IndexFunc(r.reached, func(a arrival) bool { return a.node == node })
		found = place >= 0
	}
	if !found {
		return arrival{}, -1
	}
	return r.reached[place], place
}

func (r *Routes) add(a arrival) {
	r.reached = append(r.reached, a)
	if r.places == nil && len(r.reached) > 4*fewNodes {
		r.places = map[Node]int{}
		for place, one := range r.reached {
			r.places[one.node] = place
		}
	} else if r.places != nil {
		r.places[a.node] = len(r.reached) - 1
	}
}

type arrival struct {
	node Node
	at   time.Time
	hops int
	via  Contact
}

func (a arrival) better(b arrival) bool {
	switch {
	case !a.at.Equal(b.at):
		return a.at.Before(b.at)
	case a.hops != b.hops:
		return a.hops < b.hops
	}
	return a.node < b.node
}

// Earliest searches the contact graph. A message may wait at a node, so being
// there sooner never hurts, and Dijkstra's search over nodes is exact.
func (p *Plan) Earliest(q Query) Routes {
	r := Routes{reached: append(make([]arrival, 0, fewNodes), arrival{node: q.From, at: q.At})}
	// open are the places of the forwarders that have yet to be searched from. There are too few for a heap to pay.
	for open := append(make([]int, 0, 2*fewNodes), 0); len(open) > 0; {
		soonest := 0
		for k, place := range open {
			if r.reached[place].better(r.reached[open[soonest]]) {
				soonest = k
			}
		}
		here := r.reached[open[soonest]]
		open = slices.Delete(open, soonest, soonest+1)
		onward := p.neighbours[here.node]
		if q.Onward != nil {
			onward = q.Onward(here.node)
		}
		for _, next := range onward {
			known, place := r.find(next)
			if place >= 0 && known.at.Before(here.at) {
				continue
			}
			there, ok := p.cross(q, here, next)
			switch {
			case !ok, place >= 0 && !there.better(known):
				continue
			case place >= 0:
				r.reached[place] = there
			default:
				place = len(r.reached)
				r.add(there)
			}
			if (q.Forwards == nil || q.Forwards(next)) && !slices.Contains(open, place) {
				open = append(open, place)
			}
		}
	}
	return r
}

// cross finds a link's best contact. It need not be the first that fits, since
// a later one may be faster or have a shorter delay.
func (p *Plan) cross(q Query, here arrival, to Node) (best arrival, found bool) {
	link := Link{here.node, to}
	if q.AvoidLink != nil && q.AvoidLink(link) {
		return best, false
	}
	// After a whole period of contacts that are too small, all the rest are.
	tooSmall := 0
	for c := range p.Contacts(here.node, to, here.at) {
		leaves := later(here.at, c.Start)
		if found && !leaves.Before(best.at) || tooSmall > len(p.byLink[link]) {
			break
		}
		if q.Size > c.Volume(leaves) {
			tooSmall++
			continue
		}
		tooSmall = 0
		if q.Avoid != nil && q.Avoid(c) {
			continue
		}
		if at := leaves.Add(c.TimeFor(q.Size) + c.Delay); !found || at.Before(best.at) {
			best, found = arrival{node: to, at: at, hops: here.hops + 1, via: c}, true
		}
	}
	return best, found
}

// Arrival is the earliest time that the whole message can be at a node.
func (r Routes) Arrival(to Node) (time.Time, bool) {
	a, place := r.find(to)
	return a.at, place >= 0
}

// Path lists the contacts that achieve Arrival, first hop first. It is empty
// if there is no route, and for the query's own node.
func (r Routes) Path(to Node) []Contact {
	var path []Contact
	for a, place := r.find(to); place > 0; a, place = r.find(a.via.From) {
		path = append(path, a.via)
	}
	slices.Reverse(path)
	return path
}

// LastWindow is the hop of a route, which must have one, at which a release can miss a window. That is its last,
// unless that stays open for a day, as the LAN from a site's own relay does. contactOf gives a hop's.
func LastWindow[Hop any](route []Hop, contactOf func(Hop) Contact) Hop {
	const standing = 24 * time.Hour
	for _, hop := range slices.Backward(route) {
		if c := contactOf(hop); c.End.Sub(c.Start) < standing {
			return hop
		}
	}
	return route[len(route)-1]
}
