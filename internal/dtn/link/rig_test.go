package link_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
)

const (
	ground, relay, cluster contact.Node = 1, 2, 3

	piece   = 256<<10 + 200
	far     = 22 * time.Minute
	near    = 6 * time.Second
	slowest = 32_000
)

func at(d time.Duration) time.Time { return world.Epoch.Add(d) }

func oneWay(from, to contact.Node, start, length time.Duration, rate int64, delay time.Duration) []contact.Contact {
	return []contact.Contact{{From: from, To: to, Start: at(start), End: at(start + length), Rate: rate, Delay: delay}}
}

func bothWays(a, b contact.Node, start, length time.Duration, rate int64, delay time.Duration) []contact.Contact {
	return append(oneWay(a, b, start, length, rate, delay), oneWay(b, a, start, length, slowest, delay)...)
}

// sixHourly is a window between the ground and the relay, from minute 1 on.
func sixHourly(length time.Duration, rate int64, delay time.Duration) contact.Schedule {
	return contact.Schedule{Contacts: bothWays(ground, relay, time.Minute, length, rate, delay), Period: 6 * time.Hour}
}

func lossy(loss, burst float64) emulator.Weather {
	return emulator.Weather{Links: []emulator.LinkWeather{{Loss: loss, Burst: burst}}}
}

type rig struct {
	*world.World
	t      testing.TB
	plan   *contact.Plan
	radio  *emulator.Radio
	repair link.Repair
	tags   uint64
	// configure, if set, may change a node's settings and give it another loop.
	configure func(*world.Process, *link.Config) loop.Loop
}

func newRig(t testing.TB, seed uint64, s contact.Schedule, weather emulator.Weather) *rig {
	plan, err := contact.NewPlan(s)
	if err != nil {
		t.Fatal(err)
	}
	w := world.New(seed)
	return &rig{World: w, t: t, plan: plan, radio: emulator.NewRadio(w, plan, weather)}
}

// station is a node with the simplest user: it queues by class, and sends again
// what is Lost. What it records outlives its processes.
type station struct {
	rig   *rig
	host  *world.Host
	links *link.Layer

	waiting  map[contact.Node]*[link.Spare + 1][]link.Outgoing
	given    map[uint64]link.Outgoing
	sent     map[uint64]time.Time
	lost     []uint64
	received map[uint64]time.Duration
	twice    int
	again    map[uint64]int // by bundle
	events   []string
	revised  contact.Contact
}

func (r *rig) station(node contact.Node, active bool) *station {
	s := &station{
		rig: r, waiting: map[contact.Node]*[link.Spare + 1][]link.Outgoing{}, given: map[uint64]link.Outgoing{},
		sent: map[uint64]time.Time{}, received: map[uint64]time.Duration{}, again: map[uint64]int{},
	}
	s.host = r.NewHost(fmt.Sprint(node, active), func(p *world.Process) {
		config, lp := link.Config{Self: node, Ground: ground, Plan: r.plan, Repair: r.repair}, loop.Loop(p)
		if r.configure != nil {
			lp = r.configure(p, &config)
		}
		s.links = r.radio.AttachOn(lp, p, config)
		s.links.Start(s)
		s.links.SetActive(active)
	})
	s.host.Start()
	return s
}

func (r *rig) pair() (*station, *station) { return r.station(ground, true), r.station(relay, true) }

func (s *station) queue(peer contact.Node, out link.Outgoing) {
	if s.waiting[peer] == nil {
		s.waiting[peer] = new([link.Spare + 1][]link.Outgoing)
	}
	s.waiting[peer][out.Class] = append(s.waiting[peer][out.Class], out)
	s.links.Wake(peer)
}

// send queues bundles and returns the last one's tag.
func (s *station) send(peer contact.Node, class link.Class, count, size int) uint64 {
	for range count {
		s.rig.tags++
		s.queue(peer, link.Outgoing{Tag: s.rig.tags, Class: class, Bytes: binary.BigEndian.AppendUint64(nil, s.rig.tags), Phantom: size - 8})
	}
	return s.rig.tags
}

func (s *station) Next(peer contact.Node, worst link.Class) (link.Outgoing, bool) {
	for class := link.Control; class <= worst && s.waiting[peer] != nil; class++ {
		if queue := s.waiting[peer][class]; len(queue) > 0 {
			s.waiting[peer][class], s.given[queue[0].Tag] = queue[1:], queue[0]
			return queue[0], true
		}
	}
	return link.Outgoing{}, false
}

func (s *station) Again(_ contact.Node, tag uint64) (link.Outgoing, bool) {
	out, ok := s.given[tag]
	return out, ok
}

func (s *station) Receive(_ contact.Node, bundle []byte) {
	tag := binary.BigEndian.Uint64(bundle)
	if _, had := s.received[tag]; had {
		s.twice++
		s.again[tag]++
	} else {
		s.received[tag] = s.rig.Now()
	}
}

func (s *station) Sent(_ contact.Node, tag uint64, arrives time.Time) { s.sent[tag] = arrives }

func (s *station) Lost(peer contact.Node, tag uint64) {
	s.lost = append(s.lost, tag)
	s.queue(peer, s.given[tag])
}

func (s *station) Opened(peer contact.Node, _ contact.Contact) { s.event("opened", peer) }
func (s *station) Revised(_ contact.Node, c contact.Contact)   { s.revised = c }
func (s *station) Closed(peer contact.Node)                    { s.event("closed", peer) }

func (s *station) event(what string, peer contact.Node) {
	s.events = append(s.events, fmt.Sprint(what, " ", peer, " at ", s.rig.Now().Round(time.Minute)))
}

func (s *station) expect(count int) {
	s.rig.t.Helper()
	if len(s.received) != count || s.twice > 0 {
		s.rig.t.Fatalf("at %v, %d bundles have arrived, and %d again; want %d", s.rig.Now(), len(s.received), s.twice, count)
	}
}

func (s *station) lastArrival() (last time.Duration) {
	for _, t := range s.received {
		last = max(last, t)
	}
	return last
}
