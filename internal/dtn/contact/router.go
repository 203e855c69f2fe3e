package contact

import (
	"container/heap"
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

// corridor searches backward, once for each destination.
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
			onward[feeder] = append(onward[feeder], todo[0])
		}
	}
	r.corridors[to] = onward
	return onward
}

// Arrival is that of Earliest, for a message of no size that leaves at the start of a second.
func (r *Router) Arrival(from, to Node, leaving time.Time) (time.Time, bool) {
	corridor, start := r.corridor(to), arrival{node: from, at: time.Unix(leaving.Unix(), 0)}
	reached, queue := map[Node]time.Time{from: start.at}, &arrivals{start}
	for queue.Len() > 0 {
		here := heap.Pop(queue).(arrival)
		if here.node == to {
			return here.at, true
		}
		if reached[here.node].Before(here.at) {
			continue
		}
		try := func(next Node) {
			known, seen := reached[next]
			if there, ok := r.plan.cross(Query{}, here, next); ok && (!seen || there.at.Before(known)) {
				reached[next] = there.at
				heap.Push(queue, there)
			}
		}
		switch neighbours := r.plan.neighbours[from]; {
		case r.forwards[here.node]:
			for _, next := range corridor[here.node] {
				try(next)
			}
		// The sender is in no corridor, so its links that lead there are found from the shorter list.
		case len(neighbours) < len(corridor):
			for _, next := range neighbours {
				if _, leads := corridor[next]; leads {
					try(next)
				}
			}
		default:
			for next := range corridor {
				try(next)
			}
		}
	}
	return time.Time{}, false
}
