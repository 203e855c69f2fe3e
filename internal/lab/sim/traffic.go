package sim

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// Traffic is where the links' bytes went.
type Traffic struct {
	// Sent is by the senders' own count, headers included.
	Sent link.Stats `json:"sent"`
	// The rest are bytes of pieces, counted at each site that they reached.
	Arrived int64 `json:"arrived"`
	// Again had reached that site before and were still held. Spare copies and
	// guesses, which take only idle time, are counted apart.
	Again      int64 `json:"again"`
	SpareAgain int64 `json:"spareAgain"`
	Refused    int64 `json:"refused"` // for want of room
}

// watch follows every piece across the links.
type watch struct {
	Traffic
	taps   []*tap
	copies map[sitePatch][]passage
	// received lists the patches that have reached each site.
	received map[contact.Node][]digest.Sum
}

type sitePatch struct {
	site  contact.Node
	patch digest.Sum
}

// passage is how one piece first reached one site. Zero times are none.
type passage struct {
	due, arrived time.Duration
	from         contact.Node
}

func (r *run) passage(site contact.Node, patch digest.Sum, index int) *passage {
	key := sitePatch{site, patch}
	copies, ok := r.watch.copies[key]
	if !ok {
		copies = make([]passage, message.PieceCount(r.catalog.Describe(patch).Size))
		r.watch.copies[key], r.watch.received[site] = copies, append(r.watch.received[site], patch)
	}
	if index >= len(copies) {
		return &passage{} // forged
	}
	return &copies[index]
}

// adoptWatch empties a part's. A piece's sender has seen when it was due, and its receiver when it arrived.
func (r *run) adoptWatch(part *watch) {
	total := &r.watch
	total.Arrived, total.Again = total.Arrived+part.Arrived, total.Again+part.Again
	total.SpareAgain, total.Refused = total.SpareAgain+part.SpareAgain, total.Refused+part.Refused
	total.Sent, total.taps = total.Sent.Plus(part.Sent), append(total.taps, part.taps...)
	for site, patches := range part.received {
		for _, patch := range patches {
			for index, seen := range part.copies[sitePatch{site, patch}] {
				j := r.passage(site, patch, index)
				j.expect(seen.due)
				if seen.arrived != 0 {
					j.arrived, j.from = seen.arrived, seen.from
				}
			}
		}
	}
	*part = watch{}
}

func (j *passage) expect(due time.Duration) {
	if j.due == 0 || due != 0 && due < j.due {
		j.due = due
	}
}

// tap sits between one process and its links.
type tap struct {
	link.Links
	run     *run
	process *world.Process
	self    contact.Node
	active  bool
}

// tap lets go of those of dead processes. Each would keep all its node's memory, which for the ground is a whole ledger.
func (r *run) tap(p *world.Process, self contact.Node, links link.Links) *tap {
	r.watch.taps = slices.DeleteFunc(r.watch.taps, func(old *tap) bool {
		if old.process.Dead() {
			r.watch.Sent = r.watch.Sent.Plus(old.total())
		}
		return old.process.Dead()
	})
	t := &tap{Links: links, run: r, process: p, self: self}
	r.watch.taps = append(r.watch.taps, t)
	return t
}

func (t *tap) total() (sent link.Stats) {
	for _, peer := range t.run.links.Neighbours(t.self) {
		sent = sent.Plus(t.Stats(peer))
	}
	return sent
}

func (t *tap) SetActive(active bool) {
	t.active = active
	t.Links.SetActive(active)
}

func (t *tap) sent(to contact.Node, patch digest.Sum, index int, arrives time.Time) {
	t.run.passage(to, patch, index).expect(t.run.now() + arrives.Sub(t.Now()))
}

func (t *tap) arrived(a custody.Arrived) {
	if j := t.run.passage(t.self, a.Patch, a.Index); j.arrived == 0 && !a.Refused {
		j.arrived, j.from = t.run.now(), a.From
	}
	if !t.active {
		return // all three replicas hear the radio
	}
	total, bytes := &t.run.watch.Traffic, int64(a.Bytes)
	switch total.Arrived += bytes; {
	case a.Refused:
		total.Refused += bytes
	case a.Again && a.Spare:
		total.SpareAgain += bytes
	case a.Again:
		total.Again += bytes
	}
}

func (r *run) traffic() Traffic {
	total := r.watch.Traffic
	for _, t := range r.watch.taps {
		total.Sent = total.Sent.Plus(t.total())
	}
	return total
}

func (r *run) linkEvents() (events []record.Event) {
	bytes := r.radio.Bytes()
	for _, l := range r.scenario.Links() {
		events = append(events, record.Event{Kind: record.Link, From: uint64(l.From), To: uint64(l.To), Bytes: bytes[l]})
	}
	events = append(events, scenario.BillEvents(r.radio.Bills())...)
	events = append(events, scenario.CarrierEvents(r.radio.Carriers())...)
	for _, relay := range r.scenario.Fleet.Relays {
		events = append(events, record.Event{Kind: record.Relay, Name: relay.Name, PeakBytes: r.storage[relay.Name].peak})
	}
	return events
}
