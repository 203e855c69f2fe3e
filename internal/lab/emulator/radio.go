package emulator

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
)

const (
	// simulatedLead makes a busy link cost about one event a second.
	simulatedLead = 2 * time.Second
	// simulatedQueue is what a transmitter buffers. A sender that keeps to the
	// link's real rate never fills it.
	simulatedQueue = 2 * simulatedLead
)

// Radio is every link of a simulated world. It carries runs of datagrams, not
// bytes. A corrupt datagram is a lost one, and none is duplicated or reordered,
// since neither changes what a receiver can decode.
type Radio struct {
	world     *world.World
	plan      *contact.Plan
	weather   Weather
	paths     map[contact.Link]*path
	listeners map[contact.Node][]listener
	routers   map[contact.Node]*router
	// A host is given an address when it first has links.
	hosts       map[*world.Host]netip.AddrPort
	sites       map[contact.Node][]netip.AddrPort
	lastAddress uint64
}

type listener struct {
	process *world.Process
	layer   *link.Layer
	address netip.AddrPort
}

// stretch is the datagrams of a run from first until end.
type stretch struct{ first, end int }

// NewRadio enforces a plan. The weather's times count from world.Epoch.
func NewRadio(w *world.World, plan *contact.Plan, weather Weather) *Radio {
	return &Radio{
		world: w, plan: plan, weather: weather, paths: map[contact.Link]*path{}, listeners: map[contact.Node][]listener{},
		routers: newRouters(weather), hosts: map[*world.Host]netip.AddrPort{}, sites: map[contact.Node][]netip.AddrPort{},
	}
}

// SetPlan changes the windows that really exist. Nodes are not told.
func (r *Radio) SetPlan(plan *contact.Plan) { r.plan = plan }

// Attach gives a process its links, for as long as it lives. While its host is
// partitioned, it neither hears nor is heard.
func (r *Radio) Attach(p *world.Process, config link.Config) *link.Layer {
	return r.AttachOn(p, p, config)
}

// AttachOn is Attach with links that run on another view of the process's loop.
func (r *Radio) AttachOn(lp loop.Loop, p *world.Process, config link.Config) *link.Layer {
	address, known := r.hosts[p.Host()]
	if !known {
		address = r.openPort(address)
		r.hosts[p.Host()], r.sites[config.Self] = address, append(r.sites[config.Self], address)
	}
	config.IP = r.weather.OnIP(config.Self)
	layer := link.New(lp, config, antenna{r, p.Host(), address, config.IP})
	alive := slices.DeleteFunc(r.listeners[config.Self], func(l listener) bool { return l.process.Dead() })
	r.listeners[config.Self] = append(alive, listener{p, layer, address})
	return layer
}

// Bytes is what each link has been offered in its windows, lost or not.
func (r *Radio) Bytes() map[contact.Link]int64 {
	bytes := map[contact.Link]int64{}
	for l, p := range r.paths {
		bytes[l] = p.bytes
	}
	return bytes
}

// Downloaded is what a link's Downloads have carried.
func (r *Radio) Downloaded(l contact.Link) (bytes int64) {
	p := r.path(l)
	p.advance(r.plan, world.Epoch.Add(r.world.Now()))
	for _, d := range p.downloads {
		bytes += d.bytes
	}
	return bytes
}

func (r *Radio) openPort(netip.AddrPort) netip.AddrPort {
	r.lastAddress++
	private := [16]byte{0xfd}
	binary.BigEndian.PutUint64(private[8:], r.lastAddress)
	return netip.AddrPortFrom(netip.AddrFrom16(private), 1)
}

func (*Radio) closePort(netip.AddrPort) {}

type antenna struct {
	radio   *Radio
	host    *world.Host
	address netip.AddrPort
	ip      bool
}

func (antenna) Timing() link.Timing { return link.Timing{Lead: simulatedLead} }

func (antenna) Behind() bool { return false }

func (a antenna) Addresses(peer contact.Node) []netip.AddrPort {
	if !a.ip {
		return nil
	}
	return a.radio.sites[peer]
}

func (a antenna) Transmit(run *link.Run, to []netip.AddrPort) {
	r := a.radio
	if a.host.Partitioned() {
		return
	}
	if !a.ip {
		r.carry(run, exchange{})
	}
	for _, remote := range to {
		if from, ok := r.routers[run.From].out(a.address, remote, r.world.Now(), r); ok {
			r.carry(run, exchange{from, remote})
		}
	}
}

func (r *Radio) path(route contact.Link) *path {
	p := r.paths[route]
	if p == nil {
		p = newPath(route, r.weather, world.Epoch, r.world.NewRand(fmt.Sprint("weather", route)))
		r.paths[route] = p
	}
	return p
}

// carry takes a run between two addresses, or by radio if they are zero.
func (r *Radio) carry(run *link.Run, between exchange) {
	p := r.path(contact.Link{From: run.From, To: run.To})
	now := world.Epoch.Add(r.world.Now())
	start, c, open := p.depart(r.plan, now)
	if !open {
		return
	}
	// before counts the datagrams that leave before t.
	before := func(t time.Time) int {
		if t.Sub(start) > c.TimeFor(int64(run.Count)*link.MTU) {
			return run.Count
		}
		return sort.Search(run.Count, func(i int) bool { return !start.Add(c.TimeFor(run.Bytes(i))).Before(t) })
	}
	holds := p.holds(c)
	if !p.ip || 2*c.Delay >= link.QuickRoundTrip {
		holds = simulatedQueue + c.TimeFor(4*link.MTU) // its sender's runs are simulatedLead long
	}
	count := min(before(c.End), before(now.Add(holds)))
	p.overflow(run.Bytes(run.Count) - run.Bytes(count))
	p.occupy(c, start, run.Bytes(count))

	var heard []stretch
	for next, t := 0, start; next < count; {
		out, until := p.outage(t)
		for end := min(before(until), count); next < end; {
			f, n := p.draw(end - next)
			if f == delivered && !out {
				heard = p.appendFitting(heard, run, stretch{next, next + n})
			}
			next += n
		}
		t = until
	}
	if len(heard) > 0 {
		r.world.At(p.free.Add(c.Delay).Sub(world.Epoch), func() { r.deliver(run, heard, between) })
	}
}

// appendFitting adds the parts of s whose datagrams are small enough to cross.
func (p *path) appendFitting(heard []stretch, run *link.Run, s stretch) []stretch {
	if p.fits(link.MTU) {
		return append(heard, s)
	}
	for i := s.first; i < s.end; i++ {
		switch last := len(heard) - 1; {
		case !p.fits(run.Bytes(i+1) - run.Bytes(i)):
		case last >= 0 && heard[last].end == i:
			heard[last].end++
		default:
			heard = append(heard, stretch{i, i + 1})
		}
	}
	return heard
}

func (r *Radio) deliver(run *link.Run, heard []stretch, between exchange) {
	arrived, to, byRadio := r.world.Now(), between.remote, between == exchange{}
	if !byRadio {
		var admitted bool
		if to, admitted = r.routers[run.To].in(to, between.local, arrived); !admitted {
			return
		}
	}
	for _, l := range r.listeners[run.To] {
		if l.process.Dead() || l.process.Host().Partitioned() || !byRadio && l.address != to {
			continue
		}
		r.hand(l, run, heard, between.local, arrived)
	}
}

// hand gives a process what has arrived for it. As on a real socket, a leader passes on what is new.
func (r *Radio) hand(to listener, run *link.Run, heard []stretch, from netip.AddrPort, arrived time.Duration) {
	to.process.Post(func() {
		var news []stretch
		for _, s := range heard {
			if to.layer.Hear(run, s.first, s.end, link.Arrival{From: from, Waited: r.world.Now() - arrived}) {
				news = append(news, s)
			}
		}
		if len(news) == 0 || !to.layer.PassesOn() || to.process.Host().Partitioned() {
			return
		}
		for _, sibling := range r.listeners[run.To] {
			if sibling.address != to.address && !sibling.process.Dead() && !sibling.process.Host().Partitioned() {
				r.hand(sibling, run, news, to.address, r.world.Now())
			}
		}
	})
}
