// Package binder turns a site's events and samples into pages, and sends those to the
// ground, coarse to fine. Each controller and each relay has one. All write pages, and
// the one that leads also takes the machines' entries, and sends.
//
// It sets no timer while nothing is noted or sampled.
package binder

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// An event waits eventDelay for others. Pages of events are eventsGap apart, since each costs a parcel.
	eventDelay, eventsGap = 2 * time.Second, time.Minute
	// An event that reports tell of anyway waits for the next samples or contact, and at most routineDelay.
	routineDelay = time.Hour
	// samplesSpan is how long samples are gathered. A series' name costs as much as several of them.
	samplesSpan = 10 * time.Minute
	// offerTime, in wall time, lets a shelf that is empty hear what the others have.
	offerTime = 3 * time.Second
	// mostWaiting events wait for a disk that is full.
	mostWaiting = shelf.MostLoose
	// mostSeries are gathered at once.
	mostSeries = 100_000
	hour       = 60 * 60
)

// Link is the part of a store-and-forward node that a binder uses.
type Link interface {
	Self() contact.Node
	Now() time.Time
	ParcelRoom() int64
	PostParcel(tier int, body []byte, handed func())
	AnswerTime() time.Duration
	OnContact(f func())
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
}

// Config is what a binder is made of.
type Config struct {
	Loop loop.Loop
	// KV and Limit are the shelf's.
	KV    disk.KV
	Limit func() int64
	Link  Link
	// Net reaches the other controllers. A relay has none.
	Net lan.Net
	// Acknowledge tells a machine what is safe. OnDisks is called when Disks has changed. A relay needs neither.
	Acknowledge func(machine int, seq uint64)
	OnDisks     func()
	// Away, if set, lists the machines whose events cannot come just now.
	Away func() []logbook.Absence
	// Unnoticed is the longest that a machine can be out of reach before Away lists it.
	Unnoticed time.Duration
}

// Binder is one node's.
type Binder struct {
	*logbook.Pen
	config Config
	loop   loop.Loop
	shelf  *shelf.Shelf
	writer uint64
	next   [logbook.Tiers]int

	// events are on no page yet, and loose are those of them that no machine would send again.
	events, loose []logbook.Event
	eventsDue     *loop.Alarm
	eventsNext    time.Duration
	samples       logbook.Series
	samplesDue    *loop.Alarm
	// eventful has the sources and apps of the events since samples were last bound, and of the span before.
	eventful [2]map[[2]string]bool
	// firstSample is the time of this process's. joined is set once noteBlank has looked at what came before.
	firstSample int64
	joined      bool
	joining     *loop.Alarm
	// rolled is the end of the last hour that has its page.
	rolled int64

	machines map[int]*machine
	// unsafe are the bindings that are not yet on two disks, oldest first.
	unsafe []*binding

	disks  disks
	detail detail
	// hours is nil until a leader first needs it.
	hours *hours
	lines linesBudget
	sender
}

// machine is what a leader has had in one session with a machine.
type machine struct {
	seq, acknowledged uint64
	// open has, for events and for samples, the first Seq that is on no page yet. It is 0 for none.
	open [2]uint64
}

// binding is some pages, and what can be acknowledged once they and all before them are safe.
type binding struct {
	pages   []logbook.ID
	durable bool
	acks    []ack
}

type ack struct {
	index   int
	session *machine
	seq     uint64
}

// New starts a binder, which sends nothing until Lead.
func New(config Config) *Binder {
	b := &Binder{config: config, loop: config.Loop, samples: logbook.Series{}, machines: map[int]*machine{}, disks: disks{}}
	b.eventful[0], b.detail = map[[2]string]bool{}, detail{seen: map[[2]string]bool{}, nodes: map[string]bool{}}
	b.lines.unsent = map[string]*logbook.Event{}
	b.Pen = logbook.NewPen(b.loop, b.now, b.addOwn)
	b.eventsDue, b.samplesDue, b.sending = loop.NewAlarm(b.loop, b.bindEvents), loop.NewAlarm(b.loop, b.bindAll), loop.NewAlarm(b.loop, b.send)
	b.joining = loop.NewAlarm(b.loop, b.noteBlank)
	b.shelf = shelf.Open(shelf.Config{
		Loop: b.loop, KV: config.KV, Limit: config.Limit, OnPage: b.shelved, OnCopies: b.acknowledge,
		Loose: func() []logbook.Event { return b.loose }, OnOrphans: b.inherit,
		Send: func(to lan.Peer, message []byte) { config.Net.Send(to, lan.Logbook, message) },
	})
	if config.Net != nil {
		config.Net.Handle(lan.Logbook, b.shelf)
	}
	b.recallDisks()
	b.recallLoose()
	b.recallUnsent()
	config.Link.OnContact(b.bindAll)
	config.Link.Handle(message.KindPagesWanted, b.receiveWanted)
	return b
}

func (b *Binder) now() int64 { return b.config.Link.Now().Unix() }

// Forget is for a machine whose session has ended. It sends again what was not acknowledged.
func (b *Binder) Forget(index int) { delete(b.machines, index) }

// Take is for a leader, with a machine's entry.
func (b *Binder) Take(index int, entry logbook.Entry) {
	if b.machines[index] == nil {
		b.machines[index] = &machine{}
	}
	m := b.machines[index]
	if entry.Event != nil && !b.admits(*entry.Event) {
		m.seq = entry.Seq // the next binding acknowledges it
		return
	}
	open := &m.open[1]
	if entry.Event != nil {
		open = &m.open[0]
		b.addEvent(*entry.Event)
	} else {
		b.Sample(entry.Time, entry.Readings)
	}
	m.seq = entry.Seq
	if *open == 0 {
		*open = entry.Seq
	}
}

func (b *Binder) addEvent(event logbook.Event) {
	b.events = append(b.events, event)
	if event.Kind != logbook.Run && event.Kind != logbook.Warning && !event.Kind.OfLines() {
		b.eventful[0][[2]string{event.Source, event.App}], b.eventful[0][[2]string{event.Source, ""}] = true, true
	}
	if event.Kind == logbook.MachineDown || event.Kind == logbook.MachineUp || event.Kind == logbook.Run {
		b.eventsDue.Within(routineDelay)
		return
	}
	b.eventsDue.Within(max(eventDelay, b.eventsNext-b.loop.Elapsed()))
}

// Sample records the readings of one moment.
func (b *Binder) Sample(at int64, readings []logbook.Reading) {
	for _, r := range readings {
		isNumber := !math.IsNaN(r.Value) && !math.IsInf(r.Value, 0)
		if earlier := b.samples[r.Key]; isNumber && (earlier != nil || len(b.samples) < mostSeries) {
			b.samples[r.Key] = append(earlier, logbook.Sample{Time: at, Value: r.Value})
		}
	}
	b.samplesDue.Within(samplesSpan)
	b.firstSample = min(cmp.Or(b.firstSample, at), at)
	if !b.joined && b.leading {
		b.joining.Within(loop.Wall(b.loop, offerTime))
	}
}

// noteBlank notes a gap where the samples that lead up to this process's first break off. The site was then off, or has
// lost what it wrote, and nothing else would show that: it has no numbers to miss.
func (b *Binder) noteBlank() {
	b.joined = !b.shelf.Copying()
	if !b.joined {
		return
	}
	shortest := int64(max(samplesSpan, 5*logbook.SampleGap(b.loop)).Seconds())
	if last, first := b.shelf.LastBreak(b.config.Link.Self(), b.firstSample, shortest); first != 0 {
		b.Note(logbook.Event{Kind: logbook.Gap, Since: last, Time: first, Text: "the site has no record of this time: it was off, or has lost its disks"})
	}
}

func (b *Binder) bindAll() {
	b.bindEvents()
	b.bindSamples()
	b.sendSoon()
}

func (b *Binder) bindEvents() {
	b.eventsDue.Stop()
	if len(b.events) == 0 {
		return
	}
	if ids, all := b.shelve(logbook.Events, logbook.EventPages(b.events)); all {
		b.events, b.eventsNext = nil, b.loop.Elapsed()+eventsGap
		b.dropLoose()
		b.bound(ids, 0)
		return
	}
	// The disk is full. They wait, within reason.
	if excess := len(b.events) - mostWaiting; excess > 0 {
		since := b.events[0].Time
		b.events = b.events[excess:]
		b.Note(logbook.Event{Kind: logbook.Gap, Since: since, Text: "events were dropped, since the controller's disk was full"})
	}
	b.eventsDue.Stop()
	b.eventsDue.Within(eventsGap)
}

func (b *Binder) bindSamples() {
	b.samplesDue.Stop()
	if len(b.samples) == 0 {
		return
	}
	near, first, withholds := logbook.Series{}, map[[2]string]bool{}, b.withholds()
	for _, key := range slices.Sorted(maps.Keys(b.samples)) {
		subject, fresh := b.detail.isNew(key)
		first[subject] = first[subject] || fresh && withholds
		if b.eventful[0][subject] || b.eventful[1][subject] || first[subject] {
			near[key] = b.samples[key]
		}
	}
	var nearIDs []logbook.ID
	if pages := near.Pages(); !withholds || b.affordsNear(pages) {
		maps.DeleteFunc(b.samples, func(key logbook.Key, _ []logbook.Sample) bool { return near[key] != nil })
		nearIDs, _ = b.shelve(logbook.Near, pages)
	}
	ids, _ := b.shelve(logbook.Minutes, b.samples.Pages())
	b.samples, b.eventful[0], b.eventful[1] = logbook.Series{}, map[[2]string]bool{}, b.eventful[0]
	b.listing = withholds
	b.bound(append(ids, nearIDs...), 1)
	b.rollUp()
}

func (b *Binder) shelve(tier logbook.Tier, pages []logbook.Page) (ids []logbook.ID, all bool) {
	for _, page := range pages {
		if b.writer == 0 {
			b.writer = logbook.NewWriter(page.From, b.loop.Rand().Uint64())
		}
		page.ID = logbook.ID{Stream: logbook.Stream{Site: b.config.Link.Self(), Writer: b.writer, Tier: tier}, Number: b.next[tier]}
		if !b.shelf.Put(page) {
			return ids, false
		}
		ids = append(ids, page.ID)
		b.next[tier]++
	}
	return ids, true
}

func (b *Binder) shelved(page logbook.Page) {
	b.sendSoon()
	if tier := page.ID.Stream.Tier; (tier == logbook.Near || tier == logbook.Minutes) && b.config.OnDisks != nil && b.disks.read(page) {
		b.config.OnDisks()
	}
}

// bound follows the binding of all open events (0) or samples (1).
func (b *Binder) bound(pages []logbook.ID, which int) {
	made := &binding{pages: pages}
	for _, index := range slices.Sorted(maps.Keys(b.machines)) {
		m := b.machines[index]
		m.open[which] = 0
		upTo := m.seq
		if first := m.open[1-which]; first != 0 {
			upTo = first - 1
		}
		if upTo > m.acknowledged {
			made.acks, m.acknowledged = append(made.acks, ack{index, m, upTo}), upTo
		}
	}
	// A replica that is in reach and copies nothing must not make these pile up.
	const mostUnsafe = 64
	b.unsafe = append(b.unsafe[max(0, len(b.unsafe)-mostUnsafe):], made)
	b.saveUnsent()
	b.config.KV.Sync(func() {
		made.durable = true
		b.acknowledge()
	})
}

func (b *Binder) acknowledge() {
	lone := func(id logbook.ID) bool { return !b.shelf.Copied(id) }
	for ; len(b.unsafe) > 0 && b.unsafe[0].durable && !slices.ContainsFunc(b.unsafe[0].pages, lone); b.unsafe = b.unsafe[1:] {
		for _, a := range b.unsafe[0].acks {
			if b.machines[a.index] == a.session {
				b.config.Acknowledge(a.index, a.seq)
			}
		}
	}
}

// rollUp gives an hour that has ended its page. It reads the shelf, so a new leader goes on where the last one stopped.
func (b *Binder) rollUp() {
	const mostHours = 3
	end := b.now() / hour * hour
	if !b.leading || b.rolled == end {
		return
	}
	start := end - mostHours*hour
	for page := range shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Hours, start, end-1) {
		start = (page.To/hour + 1) * hour
		break
	}
	for b.rolled = end; start < end; start += hour {
		fine, from := b.finePages(start, start+hour-1), start
		var hourly, earlier []logbook.Page
		if b.hours == nil && b.withholds() {
			b.hours = &hours{waiting: logbook.Series{}, sent: map[logbook.Key]extent{}}
			hourly = slices.Collect(shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Hours, from-recalledHours*hour, from-1))
			earlier = b.finePages(from-recalledHours*hour, from-1)
		}
		h := b.hours
		var coarse, waiting logbook.Series
		b.loop.Go(func() { coarse, waiting = extremes(fine, from), putOff(hourly, earlier, from) }, func() {
			if h != nil && b.withholds() {
				h.add(waiting)
				coarse = h.choose(coarse, from+hour)
			}
			var pages []logbook.Page
			b.loop.Go(func() { pages = coarse.Pages() }, func() { b.shelve(logbook.Hours, pages) })
		})
	}
}

func (b *Binder) finePages(from, to int64) []logbook.Page {
	near := slices.Collect(shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Near, from, to))
	return slices.AppendSeq(near, shelf.Between(b.config.KV, b.config.Link.Self(), logbook.Minutes, from, to))
}

func extremes(pages []logbook.Page, start int64) logbook.Series {
	series := logbook.Series{}
	for _, page := range pages {
		_ = page.Samples(func(key logbook.Key, samples []logbook.Sample) { // one that cannot be read adds nothing
			samples = slices.DeleteFunc(samples, func(s logbook.Sample) bool { return s.Time < start || s.Time >= start+hour })
			if len(samples) > 0 {
				series[key] = logbook.Extremes(append(series[key], logbook.Extremes(samples)...))
			}
		})
	}
	return series
}
