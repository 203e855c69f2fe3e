package emulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/udp"
)

// Config describes the links that one Emulator serves.
type Config struct {
	Plan    *contact.Plan
	Weather Weather
	Seed    uint64
	// Epoch is the fleet time that the weather's times count from.
	Epoch time.Time
	// Now is fleet time, which runs Speed times faster than the wall clock.
	Now   func() time.Time
	Speed float64
	// Radios is where to listen for each sending site. The site's nodes send all
	// their datagrams there. Across hosts, each emulator serves some of the sites.
	Radios map[contact.Node]netip.AddrPort
	// Sites is the addresses of every site's nodes. Each gets every datagram.
	Sites map[contact.Node][]netip.AddrPort
	// Fronts is where to listen for each of those nodes, if the weather has IP sites.
	Fronts map[contact.Node][]netip.AddrPort
}

// queueLimit is how much, in wall time, a transmitter buffers.
const queueLimit = 250 * time.Millisecond

// Emulator carries real datagrams, enforcing window, rate, MTU and delay.
type Emulator struct {
	config  Config
	plan    atomic.Pointer[contact.Plan]
	sockets map[contact.Node]*udp.Socket
	bound   map[contact.Node]netip.AddrPort
	closed  chan struct{}
	running sync.WaitGroup

	mutex    sync.Mutex
	flights  map[way]*flight
	carriers carriers

	// frontOf is by a node's address, and behind gives that for a front's.
	frontOf map[netip.AddrPort]netip.AddrPort
	behind  map[netip.AddrPort][]netip.AddrPort
	routing sync.Mutex
	routers map[contact.Node]*router
	bearers bearers
	fronts  map[netip.AddrPort]*udp.Socket // nil once closed
}

// Start listens on every radio's address.
func Start(config Config) (*Emulator, error) {
	e := &Emulator{
		config: config, closed: make(chan struct{}), flights: map[way]*flight{},
		sockets: map[contact.Node]*udp.Socket{}, bound: map[contact.Node]netip.AddrPort{},
		frontOf: map[netip.AddrPort]netip.AddrPort{}, behind: map[netip.AddrPort][]netip.AddrPort{},
		routers: newRouters(config.Weather), bearers: newBearers(config.Weather), fronts: map[netip.AddrPort]*udp.Socket{},
	}
	e.plan.Store(config.Plan)
	e.carriers = newCarriers(config.Weather, e.fleetTime(queueLimit))
	if err := e.openFronts(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	for site, address := range config.Radios {
		conn, err := udp.Listen(address.String())
		if err != nil {
			return nil, errors.Join(fmt.Errorf("the radio of node %d: %w", site, err), e.Close())
		}
		e.sockets[site], e.bound[site] = udp.NewSocket(conn), conn.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	for site, socket := range e.sockets {
		e.running.Go(func() { e.listen(site, socket) })
	}
	return e, nil
}

// Address is where a site's radio listens, which matters if its port was 0.
func (e *Emulator) Address(site contact.Node) netip.AddrPort { return e.bound[site] }

// SetPlan changes the windows that really exist. Nodes are not told.
func (e *Emulator) SetPlan(plan *contact.Plan) { e.plan.Store(plan) }

// Bytes is what each link has been offered in its windows, lost or not.
func (e *Emulator) Bytes() map[contact.Link]int64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	bytes := map[contact.Link]int64{}
	for w, f := range e.flights {
		bytes[w.Link] += f.offered.Load()
	}
	return bytes
}

// Bills lists every bearer's.
func (e *Emulator) Bills() []Bill {
	e.routing.Lock()
	defer e.routing.Unlock()
	return e.bearers.bills()
}

// Carriers lists what each has been given.
func (e *Emulator) Carriers() []CarrierUse { return e.carriers.uses() }

// Close drops what is in flight. Call it once.
func (e *Emulator) Close() error {
	close(e.closed)
	var err error
	for _, socket := range e.sockets {
		err = errors.Join(err, socket.Close())
	}
	e.routing.Lock()
	for _, socket := range e.fronts {
		err = errors.Join(err, socket.Close())
	}
	e.fronts = nil
	e.routing.Unlock()
	e.running.Wait()
	return err
}

func (e *Emulator) listen(site contact.Node, socket *udp.Socket) {
	flights := map[contact.Node]*flight{}
	for {
		datagrams, _, arrived, err := socket.Read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		offered := e.offeredAt(arrived)
		for _, d := range datagrams {
			route, ok := link.Route(d)
			if !ok || route.From != site || e.config.Sites[route.To] == nil || len(d)+link.Headers > link.MTU {
				continue
			}
			if flights[route.To] == nil {
				flights[route.To] = e.flightOf(way{Link: route})
			}
			flights[route.To].offer(e, airborne{data: d, landing: landing{socket, e.config.Sites[route.To]}}, offered)
		}
	}
}

func (e *Emulator) fleetTime(wall time.Duration) time.Duration {
	return time.Duration(float64(wall) * e.config.Speed)
}

// offeredAt goes by the kernel's stamp, so that a goroutine's lateness does not count.
func (e *Emulator) offeredAt(arrived time.Time) time.Time {
	return e.config.Now().Add(-e.fleetTime(time.Since(arrived)))
}

func (e *Emulator) flightOf(route way) *flight {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if f := e.flights[route]; f != nil {
		return f
	}
	random := rand.New(rand.NewPCG(e.config.Seed, uint64(route.From)<<32|uint64(route.To)))
	f := &flight{path: route.newPath(e.config.Weather, e.config.Epoch, random), changed: make(chan struct{}, 1)}
	e.flights[route], f.path.queue, f.path.carrier = f, e.fleetTime(f.path.queue), e.carriers.of(route)
	e.running.Go(func() { e.deliver(f) })
	return f
}

func (e *Emulator) deliver(f *flight) {
	for {
		now := e.config.Now()
		due, where, next := f.land(now)
		if len(due) > 0 {
			_ = where.from.Write(due, where.to) // a radio cannot tell that nobody is listening
		}
		if len(due) > 0 && !next.After(now) {
			continue
		}
		// Sleeping a millisecond at least makes batches of a fast link's datagrams.
		wait := time.Duration(min(float64(next.Sub(now))/e.config.Speed, float64(time.Hour)))
		select {
		case <-e.closed:
			return
		case <-f.changed:
		case <-time.After(max(wait, time.Millisecond)):
		}
	}
}
