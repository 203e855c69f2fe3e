package contact

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// Router finds the earliest arrival at one node. It searches only the links that lead there, so a
// site's way home does not visit the thousand others behind its relay. It is safe for concurrent use.
type Router struct {
	plan     *Plan
	forwards map[Node]bool

	mu sync.Mutex
	// feeders are the forwarders that ever transmit to each node.
	feeders map[Node][]Node
	// corridors hold, for each destination, every forwarder's next hops towards it.
	corridors map[Node]map[Node][]Node
}

// Router is for messages that only some nodes pass on.
func (p *Plan) Router(forwarders []Node) *Router {
	r := &Router{plan: p, forwards: map[Node]bool{}, feeders: map[Node][]Node{}, corridors: map[Node]map[Node][]Node{}}
	for _, node := range forwarders {
		r.forwards[node] = true
		for _, next := range p.neighbours[node] {
			r.feeders[next] = append(r.feeders[next], node)
		}
	}
	return r
}

// corridor has the next hops of every forwarder that leads to a node, in order. It searches
// backward, once for each destination. The result must not be changed.
func (r *Router) corridor(to Node) map[Node][]Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	if known := r.corridors[to]; known != nil {
		return known
	}
	onward := map[Node][]Node{to: nil}
	for todo := []Node{to}; len(todo) > 0; todo = todo[1:] {
		for _, feeder := range r.feeders[todo[0]] {
			if _, seen := onward[feeder]; !seen {
				todo = append(todo, feeder)
			}
			if feeder != to {
				onward[feeder] = append(onward[feeder], todo[0])
			}
		}
	}
	for _, next := range onward {
		slices.Sort(next)
	}
	r.corridors[to] = onward
	return onward
}

// Feeding lists in order the forwarders that lead to a node.
func (r *Router) Feeding(to Node) []Node {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.corridor(to))), func(node Node) bool { return node == to })
}

// Onward lists in order the neighbours by which a node can reach another.
func (r *Router) Onward(from, to Node) []Node {
	corridor, neighbours := r.corridor(to), r.plan.neighbours[from]
	if next, forwards := corridor[from]; forwards {
		return next
	}
	// The sender is in no corridor, so its links that lead there are found from the shorter list.
	if len(corridor) < len(neighbours) {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(corridor)), func(next Node) bool { return r.plan.byLink[Link{from, next}] == nil })
	}
	return slices.DeleteFunc(slices.Clone(neighbours), func(next Node) bool {
		_, leads := corridor[next]
		return !leads
	})
}

// Routes are those of Earliest to a node and to the forwarders on a way there, for a
// message of no size that leaves at the start of a second.
func (r *Router) Routes(from, to Node, leaving time.Time) Routes {
	return r.plan.Earliest(Query{From: from, At: time.Unix(leaving.Unix(), 0), Onward: func(node Node) []Node { return r.Onward(node, to) }})
}

// Arrival is that of Routes.
func (r *Router) Arrival(from, to Node, leaving time.Time) (time.Time, bool) {
	return r.Routes(from, to, leaving).Arrival(to)
}

// Plan is the one that it searches.
func (r *Router) Plan() *Plan { return r.plan }

// From is Routes to every node.
func (r *Router) From(from Node, leaving time.Time) Routes {
	return r.plan.Earliest(Query{From: from, At: time.Unix(leaving.Unix(), 0), Forwards: func(node Node) bool { return r.forwards[node] }})
}
