package emulator

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
)

const (
	// overtakers is the most datagrams that pass a reordered one.
	overtakers = 4
	// landingBatch bounds a burst into a node's socket.
	landingBatch = 256
)

// flight is the datagrams on their way along one path.
type flight struct {
	path    *path // used by the sending site's goroutine alone, or under Emulator.routing
	offered atomic.Int64
	changed chan struct{}

	mutex sync.Mutex
	queue []airborne // in order of arrival
}

type airborne struct {
	data    []byte
	arrives time.Time
	landing
}

// landing is the socket that delivers a datagram, and the nodes that it reaches.
type landing struct {
	from *udp.Socket
	to   []netip.AddrPort
}

func (l landing) equal(m landing) bool { return l.from == m.from && slices.Equal(l.to, m.to) }

// offer hands the transmitter a datagram at t.
func (f *flight) offer(e *Emulator, a airborne, t time.Time) {
	p, data := f.path, a.data
	defer func() { f.offered.Store(p.bytes) }()
	t, _, passed := p.carrier.pass(t, int64(len(data)+link.Headers))
	if !passed {
		p.overflow(t, int64(len(data)+link.Headers))
		return
	}
	leaves, c, open := p.depart(e.plan.Load(), t)
	if !open {
		return
	}
	if leaves.Sub(t) > p.holds(c) {
		p.overflow(t, int64(len(data)+link.Headers))
		return
	}
	p.occupy(c, leaves, int64(len(data)+link.Headers))

	fate, _ := p.draw(1)
	if out, _ := p.outage(leaves); out || fate == lost || !p.fits(int64(len(data)+link.Headers)) {
		return
	}
	if fate == corrupted {
		data[p.rand.IntN(len(data))] ^= 1 << p.rand.IntN(8)
	}
	a.arrives = leaves.Add(c.Delay)
	if p.rand.Float64() < p.weather.Reorder {
		a.arrives = a.arrives.Add(c.TimeFor(int64(1+p.rand.IntN(overtakers))*link.MTU + 1))
	}
	f.add(a)
	if p.rand.Float64() < p.weather.Duplicate {
		a.arrives = a.arrives.Add(c.TimeFor(link.MTU))
		f.add(a)
	}
}

func (f *flight) add(a airborne) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	at := len(f.queue)
	for at > 0 && f.queue[at-1].arrives.After(a.arrives) {
		at--
	}
	f.queue = slices.Insert(f.queue, at, a)
	if at == 0 {
		select {
		case f.changed <- struct{}{}:
		default:
		}
	}
}

// land removes datagrams that have arrived and land alike, and says when the next does.
func (f *flight) land(now time.Time) (due [][]byte, where landing, next time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.queue) > 0 && len(due) < landingBatch && !f.queue[0].arrives.After(now) {
		if len(due) > 0 && !where.equal(f.queue[0].landing) {
			break
		}
		due, where = append(due, f.queue[0].data), f.queue[0].landing
		f.queue[0], f.queue = airborne{}, f.queue[1:]
	}
	if len(f.queue) == 0 {
		return due, where, contact.Forever
	}
	return due, where, f.queue[0].arrives
}
