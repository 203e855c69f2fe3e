package emulator

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

const (
	// overtakers is the most datagrams that pass a reordered one.
	overtakers = 4
	// landingBatch bounds a burst into a node's socket.
	landingBatch = 256
)

// flight is the datagrams on their way along one path.
type flight struct {
	path    *path // used by the sending site's goroutine alone
	offered atomic.Int64
	changed chan struct{}

	mutex sync.Mutex
	queue []airborne // in order of arrival
}

type airborne struct {
	data    []byte
	arrives time.Time
}

// offer hands the transmitter a datagram at t.
func (f *flight) offer(e *Emulator, data []byte, t time.Time) {
	p := f.path
	leaves, c, open := p.depart(e.plan.Load(), t)
	if !open || leaves.Sub(t) > e.fleetTime(queueLimit)+c.TimeFor(4*link.MTU) {
		return
	}
	p.occupy(c, leaves, int64(len(data)+link.Headers))
	f.offered.Store(p.bytes)

	fate, _ := p.draw(1)
	if out, _ := p.outage(leaves); out || fate == lost || !p.fits(int64(len(data)+link.Headers)) {
		return
	}
	if fate == corrupted {
		data[p.rand.IntN(len(data))] ^= 1 << p.rand.IntN(8)
	}
	arrives := leaves.Add(c.Delay)
	if p.rand.Float64() < p.weather.Reorder {
		arrives = arrives.Add(c.TimeFor(int64(1+p.rand.IntN(overtakers))*link.MTU + 1))
	}
	f.add(airborne{data, arrives})
	if p.rand.Float64() < p.weather.Duplicate {
		f.add(airborne{data, arrives.Add(c.TimeFor(link.MTU))})
	}
}

func (f *flight) add(a airborne) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	at := len(f.queue)
	for at > 0 && f.queue[at-1].arrives.After(a.arrives) {
		at--
	}
	if f.queue = slices.Insert(f.queue, at, a); at == 0 {
		select {
		case f.changed <- struct{}{}:
		default:
		}
	}
}

// land removes datagrams that have arrived, and says when the next does.
func (f *flight) land(now time.Time) (due [][]byte, next time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.queue) > 0 && len(due) < landingBatch && !f.queue[0].arrives.After(now) {
		due = append(due, f.queue[0].data)
		f.queue[0], f.queue = airborne{}, f.queue[1:]
	}
	if len(f.queue) == 0 {
		return due, contact.Forever
	}
	return due, f.queue[0].arrives
}
