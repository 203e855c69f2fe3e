package contact

import (
	"container/heap"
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
	from    Node
	reached map[Node]arrival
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
	start := arrival{node: q.From, at: q.At}
	reached := map[Node]arrival{q.From: start}
	queue := &arrivals{start}
	for queue.Len() > 0 {
		here := heap.Pop(queue).(arrival)
		if reached[here.node].better(here) {
			continue
		}
		onward := p.neighbours[here.node]
		if q.Onward != nil {
			onward = q.Onward(here.node)
		}
		for _, next := range onward {
			known, seen := reached[next]
			if seen && known.at.Before(here.at) {
				continue
			}
			there, ok := p.cross(q, here, next)
			if !ok || seen && !there.better(known) {
				continue
			}
			reached[next] = there
			if q.Forwards == nil || q.Forwards(next) {
				heap.Push(queue, there)
			}
		}
	}
	return Routes{from: q.From, reached: reached}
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
	a, ok := r.reached[to]
	return a.at, ok
}

// Path lists the contacts that achieve Arrival, first hop first. It is empty
// if there is no route, and for the query's own node.
func (r Routes) Path(to Node) []Contact {
	var path []Contact
	for a, ok := r.reached[to]; ok && a.node != r.from; a = r.reached[a.via.From] {
		path = append(path, a.via)
	}
	slices.Reverse(path)
	return path
}

type arrivals []arrival

func (h arrivals) Len() int           { return len(h) }
func (h arrivals) Less(i, j int) bool { return h[i].better(h[j]) }
func (h arrivals) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *arrivals) Push(a any)        { *h = append(*h, a.(arrival)) }
func (h *arrivals) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
