package emulator

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// Bearer is what one of the fleet file's bearers really does. It is behind a carrier's NAT, and
// bills every byte that either end gives it, even while it is down. One with no row carries nothing.
type Bearer struct {
	Node  contact.Node  `yaml:"node"`
	Name  string        `yaml:"name"`
	Rate  int64         `yaml:"rate"`  // bytes a second, each way
	Delay float64       `yaml:"delay"` // seconds
	Loss  float64       `yaml:"loss"`
	Queue time.Duration `yaml:"queue"`
	// Address is where the hub sees the site. It must be a loopback address for real processes.
	Address netip.Addr `yaml:"address"`
	// Routed bearers are chosen by the site's router, which takes the first that is not down.
	Routed bool            `yaml:"routed"`
	Moves  []time.Duration `yaml:"moves"`
	// While it is Down nothing crosses, and while it is Deaf nothing reaches the site.
	Down  []Spell `yaml:"down"`
	Deaf  []Spell `yaml:"deaf"`
	NoUDP []Spell `yaml:"noUDP"`
}

// Validate checks a row as it is read.
func (b *Bearer) Validate() error {
	switch {
	case b.Node == 0 || b.Name == "":
		return errors.New("node and name must be those of a site and of one of its bearers")
	case b.Rate <= 0 || !(b.Delay >= 0) || b.Queue < 0:
		return errors.New("rate must be above 0, and delay and queue at least 0")
	case !(b.Loss >= 0 && b.Loss < 1):
		return errors.New("loss is a fraction, from 0 to under 1")
	}
	return nil
}

// carrierForgets is the shortest time for which carriers keep a mapping.
const carrierForgets = 30 * time.Second

// Bill is what one bearer has been given, both ways.
type Bill struct {
	Node contact.Node
	Name string
	// Days holds the bytes of each day of UTC, by its start.
	Days map[time.Time]int64
}

// bearer is a Bearer in use.
type bearer struct {
	Bearer
	id     contact.BearerID
	router *router
	days   map[time.Time]int64
}

// way is one direction of a planned link, or of a bearer.
type way struct {
	contact.Link
	bearer *bearer
}

// bearers are by site.
type bearers map[contact.Node][]*bearer

func newBearers(w Weather) bearers {
	all := bearers{}
	for i, row := range w.Bearers {
		row.Address = cmp.Or(row.Address, netip.AddrFrom4([4]byte{127, 64, byte((i + 1) >> 8), byte(i + 1)}))
		site := IPSite{Node: row.Node, Forgets: carrierForgets, NAT: true, Moves: row.Moves, NoUDP: row.NoUDP, TLS: true}
		b := &bearer{Bearer: row, id: contact.Bearer{Name: row.Name}.ID(), router: newRouter(site), days: map[time.Time]int64{}}
		b.router.address = row.Address
		all[row.Node] = append(all[row.Node], b)
	}
	return all
}

// find gives the bearer that a datagram really takes, or nil. One from a hub goes wherever its address leads.
func (all bearers) find(route contact.Link, id contact.BearerID, to netip.AddrPort, t time.Duration) *bearer {
	for _, b := range all[route.To] {
		if b.Address == link.Untunnel(to).Addr() {
			return b
		}
	}
	own := all[route.From]
	meant := slices.IndexFunc(own, func(b *bearer) bool { return b.id == id })
	if meant < 0 {
		return nil
	}
	if chosen := slices.IndexFunc(own, func(b *bearer) bool { return b.Routed && !during(b.Down, t) }); own[meant].Routed && chosen >= 0 {
		return own[chosen]
	}
	return own[meant]
}

func (all bearers) bills() (bills []Bill) {
	for _, node := range slices.Sorted(maps.Keys(all)) {
		for _, b := range all[node] {
			bills = append(bills, Bill{node, b.Name, maps.Clone(b.days)})
		}
	}
	return bills
}

// router is that of one of the way's ends.
func (w way) router(node contact.Node, sites map[contact.Node]*router) *router {
	if w.bearer != nil && w.bearer.Node == node {
		return w.bearer.router
	}
	return sites[node]
}

func (w way) newPath(weather Weather, epoch time.Time, random *rand.Rand) *path {
	b := w.bearer
	if b == nil {
		return newPath(w.Link, weather, epoch, random)
	}
	weather = Weather{
		Links: []LinkWeather{{Loss: b.Loss, Burst: 1 / (1 - b.Loss), Queue: b.Queue}}, IP: []IPSite{{Node: w.From}},
		Actual: []Opening{{From: w.From, To: w.To, End: contact.Forever.Sub(epoch), Rate: b.Rate, Delay: b.Delay}},
	}
	spells := b.Down
	if w.To == b.Node {
		spells = slices.Concat(b.Down, b.Deaf)
	}
	for _, s := range spells {
		weather.Outages = append(weather.Outages, Outage{Start: s.Start, End: s.End})
	}
	p := newPath(w.Link, weather, epoch, random)
	p.days = b.days
	return p
}

func during(spells []Spell, t time.Duration) bool {
	return slices.ContainsFunc(spells, func(s Spell) bool { return s.Start <= t && t < s.End })
}
