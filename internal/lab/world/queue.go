package world

import "time"

// event is a callback and its time. It is its own loop.Timer.
type event struct {
	queue   *queue
	at      time.Duration
	process *Process // nil for the lab's own
	f       func()   // nil once run or stopped
	slot    int      // position in the heap plus one, or zero
}

func (e *event) Stop() {
	e.f = nil
	if e.slot != 0 {
		e.queue.remove(e.slot - 1)
	}
}

// queue orders events by time, then by when they were pushed. Most are posts
// for the present instant, which skip the heap. The heap keeps its keys inline,
// which container/heap cannot do without allocating.
type queue struct {
	heap    []entry
	pushed  uint64
	present []*event
	next    int // into present
}

type entry struct {
	at    time.Duration
	order uint64
	event *event
}

const fanout = 4

func (a entry) before(b entry) bool { return a.at < b.at || a.at == b.at && a.order < b.order }

func (q *queue) push(e *event, now time.Duration) {
	if e.at == now {
		q.present = append(q.present, e)
		return
	}
	q.pushed++
	q.heap = append(q.heap, entry{})
	q.settle(len(q.heap)-1, entry{e.at, q.pushed, e})
}

// forget empties a dead process's timers, which could keep its memory for days.
func (q *queue) forget(dead *Process) {
	for _, waiting := range q.heap {
		if e := waiting.event; e.process == dead {
			e.process, e.f = nil, nil
		}
	}
}

// due is the time of the first event, or never.
func (q *queue) due(now time.Duration) time.Duration {
	switch {
	case q.next < len(q.present):
		return now
	case len(q.heap) > 0:
		return q.heap[0].at
	}
	return never
}

// pop returns the first event, or nil if none is due by end.
func (q *queue) pop(now, end time.Duration) *event {
	waiting := q.next < len(q.present)
	if waiting {
		end = now // the heap's events for this instant were pushed earlier
	}
	if len(q.heap) > 0 && q.heap[0].at <= end {
		e := q.heap[0].event
		q.remove(0)
		return e
	}
	if !waiting {
		return nil
	}
	e := q.present[q.next]
	q.present[q.next] = nil
	q.next++
	if q.next == len(q.present) {
		q.present, q.next = q.present[:0], 0
	}
	return e
}

func (q *queue) remove(i int) {
	q.heap[i].event.slot = 0
	end := len(q.heap) - 1
	last := q.heap[end]
	q.heap[end] = entry{}
	q.heap = q.heap[:end]
	if i < end {
		q.settle(i, last)
	}
}

// settle puts x into the hole at i, or wherever above or below it belongs.
func (q *queue) settle(i int, x entry) {
	for i > 0 && x.before(q.heap[(i-1)/fanout]) {
		q.place(i, q.heap[(i-1)/fanout])
		i = (i - 1) / fanout
	}
	for first := i*fanout + 1; first < len(q.heap); first = i*fanout + 1 {
		least := first
		for child := first + 1; child < min(first+fanout, len(q.heap)); child++ {
			if q.heap[child].before(q.heap[least]) {
				least = child
			}
		}
		if !q.heap[least].before(x) {
			break
		}
		q.place(i, q.heap[least])
		i = least
	}
	q.place(i, x)
}

func (q *queue) place(i int, x entry) {
	q.heap[i] = x
	x.event.slot = i + 1
}
