package emulator

import (
	"cmp"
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
	world   *world.World
	plan    *contact.Plan
	weather Weather
	// stations gains each site when it first has links. Sites in parts of the world must all have before it plays.
	stations map[contact.Node]*station
	routers  map[contact.Node]*router
	bearers  bearers
	carriers carriers
	// A host is given an address when it first has links.
	hosts       map[*world.Host]netip.AddrPort
	sites       map[contact.Node][]netip.AddrPort
	lastAddress uint64
}

// station is one site's share of the radio. Only that site's world touches it.
type station struct {
	world     *world.World
	paths     map[way]*path // from here
	listeners []listener
}

func (r *Radio) station(site contact.Node) *station {
	s := r.stations[site]
	if s == nil {
		s = &station{world: r.world, paths: map[way]*path{}}
		r.stations[site] = s
	}
	return s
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
		world: w, plan: plan, weather: weather, stations: map[contact.Node]*station{},
		routers: newRouters(weather), bearers: newBearers(weather), carriers: newCarriers(weather, queueLimit),
		hosts: map[*world.Host]netip.AddrPort{}, sites: map[contact.Node][]netip.AddrPort{},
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
		address = r.openPort(address, netip.Addr{})
		r.hosts[p.Host()], r.sites[config.Self] = address, append(r.sites[config.Self], address)
	}
	config.IP, config.KV = r.weather.OnIP(config.Self), p.KV()
	layer := link.New(lp, config, antenna{r, p.Host(), config.Self, address, config.IP})
	here := r.station(config.Self)
	if !known {
		here.world = p.Host().World()
	}
	alive := slices.DeleteFunc(here.listeners, func(l listener) bool { return l.process.Dead() })
	here.listeners = append(alive, listener{p, layer, address})
	return layer
}

// Bytes is what each link has been offered in its windows, lost or not.
func (r *Radio) Bytes() map[contact.Link]int64 {
	bytes := map[contact.Link]int64{}
	for _, s := range r.stations {
		for w, p := range s.paths {
			bytes[w.Link] += p.bytes
		}
	}
	return bytes
}

// Bills lists every bearer's.
func (r *Radio) Bills() []Bill { return r.bearers.bills() }

// Carriers lists what each has been given.
func (r *Radio) Carriers() []CarrierUse { return r.carriers.uses() }

// Downloaded is what a link's Downloads have carried.
func (r *Radio) Downloaded(l contact.Link) (bytes int64) {
	p := r.path(way{Link: l})
	p.advance(r.plan, world.Epoch.Add(r.world.Now()))
	for _, d := range p.downloads {
		bytes += d.bytes
	}
	return bytes
}

func (r *Radio) openPort(_ netip.AddrPort, nat netip.Addr) netip.AddrPort {
	r.lastAddress++
	private := [4]byte{10, byte(r.lastAddress >> 32), byte(r.lastAddress >> 24), byte(r.lastAddress >> 16)}
	return netip.AddrPortFrom(cmp.Or(nat, netip.AddrFrom4(private)), uint16(r.lastAddress))
}

func (*Radio) closePort(netip.AddrPort) {}

type antenna struct {
	radio   *Radio
	host    *world.Host
	site    contact.Node
	address netip.AddrPort
	ip      bool
}

func (antenna) Timing() link.Timing { return link.Timing{Lead: simulatedLead} }

func (antenna) Behind() bool { return false }

func (a antenna) Addresses(peer contact.Node, id contact.BearerID) []netip.AddrPort {
	if !a.ip && id == 0 {
		return nil
	}
	return a.radio.sites[peer]
}

func (a antenna) Tunnels(peer contact.Node, id contact.BearerID) (tunnels []netip.AddrPort) {
	if router := a.radio.routers[a.site]; id != 0 || router != nil && router.TLS {
		for _, address := range a.Addresses(peer, id) {
			tunnels = append(tunnels, link.Tunnel(address))
		}
	}
	return tunnels
}

// tunnelHeaders is what TCP, TLS and their acknowledgements add to a datagram.
const tunnelHeaders = 80

func (a antenna) Transmit(run *link.Run, to []netip.AddrPort) {
	r, w := a.radio, way{Link: contact.Link{From: run.From, To: run.To}}
	if a.host.Partitioned() {
		return
	}
	if !a.ip && run.Bearer == 0 {
		r.carry(run, w, exchange{})
	}
	for _, remote := range to {
		if run.Bearer != 0 {
			w.bearer = r.bearers.find(w.Link, run.Bearer, remote, r.world.Now())
			if w.bearer == nil {
				continue
			}
		}
		from, ok := w.router(run.From, r.routers).out(a.address, remote, r.world.Now(), r)
		if ok && link.IsTunnel(remote) {
			from = link.Tunnel(from)
			a.chargeTunnel(run, w)
		}
		if ok {
			r.carry(run, w, exchange{from, remote})
		}
	}
}

// chargeTunnel bills a tunnel's own bytes, and tells the sender of them as a real one does.
func (a antenna) chargeTunnel(run *link.Run, w way) {
	extra := int64(run.Count) * tunnelHeaders
	a.radio.path(w).bill(world.Epoch.Add(a.radio.world.Now()), extra)
	for _, l := range a.radio.station(run.From).listeners {
		if l.address == a.address && !l.process.Dead() {
			l.process.Post(func() { l.layer.Charge(run.To, run.Bearer, extra) })
		}
	}
}

func (r *Radio) path(w way) *path {
	paths := r.station(w.From).paths
	p := paths[w]
	if p == nil {
		name := fmt.Sprint("weather", w.Link)
		if w.bearer != nil {
			name += w.bearer.Name
		}
		p = w.newPath(r.weather, world.Epoch, r.world.NewRand(name))
		p.carrier, paths[w] = r.carriers.of(w), p
	}
	return p
}

// carry takes a run between two addresses, or by radio if they are zero.
func (r *Radio) carry(run *link.Run, w way, between exchange) {
	p, here := r.path(w), r.station(run.From).world
	now, carried, passed := p.carrier.pass(world.Epoch.Add(here.Now()), run.Bytes(run.Count))
	if !passed {
		p.overflow(now, run.Bytes(run.Count))
		return
	}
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
	p.overflow(now, run.Bytes(run.Count)-run.Bytes(count))
	p.occupy(c, start, run.Bytes(count))

	var heard []stretch
	for next, t := 0, start; next < count; {
		out, until := p.outage(t)
		for end := min(before(until), count); next < end; {
			f, n := p.draw(end - next)
			if (f == delivered || link.IsTunnel(between.remote)) && !out {
				heard = p.appendFitting(heard, run, stretch{next, next + n})
			}
			next += n
		}
		t = until
	}
	if len(heard) > 0 {
		here.Send(r.station(run.To).world, later(p.free, carried).Add(c.Delay).Sub(world.Epoch), func() { r.deliver(run, w, heard, between) })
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

func (r *Radio) deliver(run *link.Run, w way, heard []stretch, between exchange) {
	arrived, to, byRadio := r.station(run.To).world.Now(), link.Untunnel(between.remote), between == exchange{}
	if !byRadio {
		var admitted bool
		to, admitted = w.router(run.To, r.routers).in(to, between.local, arrived)
		if !admitted {
			return
		}
	}
	for _, l := range r.station(run.To).listeners {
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
		now := to.process.Host().World().Now()
		for _, s := range heard {
			if to.layer.Hear(run, s.first, s.end, link.Arrival{From: from, Waited: now - arrived}) {
				news = append(news, s)
			}
		}
		if len(news) == 0 || !to.layer.PassesOn(run.Bearer) || to.process.Host().Partitioned() {
			return
		}
		for _, sibling := range r.station(run.To).listeners {
			if sibling.address != to.address && !sibling.process.Dead() && !sibling.process.Host().Partitioned() {
				r.hand(sibling, run, news, to.address, now)
			}
		}
	})
}
