package udp

import (
	"sync"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/loop"
)

// One slice of the loop's spare work takes heardInASlice arrivals. They have a place among that work for each slice's worth, up to
// mostPlaces. With no bound, whatever else is done in slices would wait behind the reports of a whole fleet. With one place, a
// ground that is busy sending would hear next to nothing, and so take its links for failed.
const heardInASlice, mostPlaces = 128, 64

// inbound is what waits for the loop. Each neighbour's arrivals keep their order.
type inbound struct {
	mu      sync.Mutex
	waiting map[contact.Node][]waiting
	// turns has each neighbour that has any, the next first. It may name one that has none any more.
	turns []contact.Node
	// count is that of all that wait, and places that of the slices which the loop has yet to run.
	count, places int
}

// waiting is an arrival, or a call that waits behind the earlier ones.
type waiting struct {
	arrival
	cost int64
	err  error
	then func()
}

// queue may be called from off the loop.
func (l *Links) queue(from contact.Node, w waiting) {
	if l.inbound.add(from, w) {
		loop.PostSpare(l.loop, l.hearSome)
	}
}

func (l *Links) hearSome() {
	some, more := l.inbound.take(l.Awaited())
	for _, w := range some {
		if w.then != nil {
			w.then()
			continue
		}
		l.room.Release(w.cost)
		l.complain(w.err)
		l.hear(w.arrival)
	}
	if more {
		l.loop.Spare(l.hearSome)
	}
}

// Behind implements link.Links.
func (l *Links) Behind(peer contact.Node, then func()) { l.queue(peer, waiting{then: then}) }

// source is only a claim, which decides no more than a place in line. A train comes from one address.
func (a arrival) source() contact.Node {
	if len(a.datagrams) == 0 {
		return 0
	}
	return link.SourceOf(a.datagrams[0])
}

// add reports whether the loop must be called.
func (q *inbound) add(from contact.Node, w waiting) (call bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == nil {
		q.waiting = map[contact.Node][]waiting{}
	}
	if q.waiting[from] == nil {
		q.turns = append(q.turns, from)
	}
	q.waiting[from] = append(q.waiting[from], w)
	q.count++
	return q.takePlace()
}

func (q *inbound) takePlace() (taken bool) {
	if q.places == mostPlaces || q.count <= q.places*heardInASlice {
		return false
	}
	q.places++
	return true
}

// take gives a slice's arrivals, of which those from some awaited neighbours are the first, and at most half.
// If more is set, the loop must call once more.
func (q *inbound) take(awaited []contact.Node) (some []waiting, more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	takeFrom := func(from contact.Node, most int) {
		line := q.waiting[from]
		count := min(len(line), most-len(some))
		some = append(some, line[:count]...)
		clear(line[:count])
		if count == len(line) {
			delete(q.waiting, from)
		} else {
			q.waiting[from] = line[count:]
		}
	}
	for _, from := range awaited {
		takeFrom(from, heardInASlice/2)
	}
	for len(some) < heardInASlice && len(q.turns) > 0 {
		from := q.turns[0]
		q.turns = q.turns[1:]
		takeFrom(from, heardInASlice)
		if q.waiting[from] != nil {
			q.turns = append(q.turns, from)
		}
	}
	q.count, q.places = q.count-len(some), q.places-1
	return some, q.takePlace()
}
