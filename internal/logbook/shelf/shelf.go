// Package shelf keeps logbooks' pages within a bound, and copies them between
// a site's replicas without Raft. Controllers, relays and the ground all use it.
//
// Pages never change and what is known of a stream only grows, so two shelves
// agree by telling each other what they have, in any order, any number of times.
package shelf

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const (
	// pageOverhead is about what a page's three keys take.
	pageOverhead = 200
	// mostStreams of one site are remembered once their pages have gone.
	mostStreams = 128
	// mostUnsynced bytes may wait for a disk that is full.
	mostUnsynced = 8 << 20
	// farAhead is more than any sound clock is.
	farAhead = 24 * time.Hour
)

// sixteenths of the limit go to each tier. Minutes come six times as fast as hours, and so go first.
var sixteenths = [logbook.Tiers]int64{logbook.Events: 3, logbook.Near: 2, logbook.Hours: 5, logbook.Minutes: 6}

// Config is what a shelf is made of.
type Config struct {
	Loop loop.Loop
	// KV may be shared; the shelf uses the keys that start with "logbook/".
	KV disk.KV
	// Limit gives the most bytes that it may keep.
	Limit func() int64
	// Send reaches another replica's shelf. The owner passes on what comes from there, as to a lan.Handler.
	Send func(to lan.Peer, message []byte)
	// OnPage is told of each new page, and OnCopies that another replica may have more than before.
	OnPage   func(logbook.Page)
	OnCopies func()
	// Loose lists the events that were given to Entrust, and have no page yet. OnOrphans gets
	// those of another replica when that goes out of reach. The ground needs neither.
	Loose     func() []logbook.Event
	OnOrphans func([]logbook.Event)
}

// Shelf is one replica's pages.
type Shelf struct {
	config Config
	sites  map[contact.Node]map[logbook.Stream]*State
	// unsent has the streams with pages that are held and not sent.
	unsent   map[logbook.Stream]*State
	used     [logbook.Tiers]int64
	unsynced int
	// oldest is no later than each tier's first ageKey. A scan from there meets few deleted keys.
	oldest [logbook.Tiers]string

	siblings [lan.Replicas]sibling
	// news and newContents are what the others have yet to be told of.
	news        map[logbook.Stream]bool
	newContents map[contact.Node]bool
	telling     *loop.Alarm
}

// State is what a shelf knows of one stream.
type State struct {
	Stream logbook.Stream `cbor:"1,keyasint"`
	// Held are the pages that are here, and Had adds those that were dropped for room.
	Held span.Set `cbor:"2,keyasint,omitempty"`
	Had  span.Set `cbor:"3,keyasint,omitempty"`
	// Sent are those that any replica has passed on: a site to its neighbour, the ground to Prometheus.
	Sent span.Set `cbor:"4,keyasint,omitempty"`
}

// Open reads what a KV has.
func Open(config Config) *Shelf {
	s := &Shelf{
		config: config, sites: map[contact.Node]map[logbook.Stream]*State{}, unsent: map[logbook.Stream]*State{},
		news: map[logbook.Stream]bool{}, newContents: map[contact.Node]bool{},
	}
	s.telling = loop.NewAlarm(config.Loop, s.tell)
	s.used, _ = get[[logbook.Tiers]int64](config.KV, usedKey)
	for state := range scan[State](config.KV, statePrefix, "") {
		*s.state(state.Stream) = state
		s.index(s.state(state.Stream))
	}
	return s
}

func (s *Shelf) state(stream logbook.Stream) *State {
	if s.sites[stream.Site] == nil {
		s.sites[stream.Site] = map[logbook.Stream]*State{}
	}
	site := s.sites[stream.Site]
	if site[stream] == nil {
		site[stream] = &State{Stream: stream}
	}
	return site[stream]
}

// State is empty for a stream that the shelf has never heard of.
func (s *Shelf) State(stream logbook.Stream) State {
	if state := s.sites[stream.Site][stream]; state != nil {
		return *state
	}
	return State{Stream: stream}
}

// Streams lists a site's, oldest first.
func (s *Shelf) Streams(site contact.Node) []logbook.Stream { return inOrder(s.sites[site]) }

// Unsent lists the streams that have pages to pass on, in order.
func (s *Shelf) Unsent() []logbook.Stream { return inOrder(s.unsent) }

func inOrder[V any](streams map[logbook.Stream]V) []logbook.Stream {
	return slices.SortedFunc(maps.Keys(streams), logbook.Stream.Compare)
}

// Used is the bytes that count against the limit.
func (s *Shelf) Used() (bytes int64) {
	for _, used := range s.used {
		bytes += used
	}
	return bytes
}

func (s *Shelf) index(state *State) {
	delete(s.unsent, state.Stream)
	if len(state.Held.Minus(state.Sent)) > 0 {
		s.unsent[state.Stream] = state
	}
}

func (s *Shelf) save(batch *disk.Batch, state *State) {
	s.index(state)
	batch.Set(stateKey(state.Stream), wire.Encode(state))
}

// Put keeps a page, unless it has had it. It is false if the disk is too far behind.
func (s *Shelf) Put(page logbook.Page) bool {
	id, tier := page.ID, page.ID.Stream.Tier
	if s.State(id.Stream).Had.Has(id.Number) {
		return true
	}
	if s.unsynced > mostUnsynced {
		return false
	}
	var batch disk.Batch
	state, filed := s.state(id.Stream), card{ID: id, From: page.From, To: page.To, Size: len(page.Body) + pageOverhead}
	state.Held, state.Had = state.Held.Or(span.One(id.Number)), state.Had.Or(span.One(id.Number))
	s.used[tier] += int64(filed.Size)
	s.save(&batch, state)
	batch.Set(pageKey(id), wire.Encode(page))
	batch.Set(filed.timeKey(), wire.Encode(filed))
	batch.Set(filed.ageKey(), wire.Encode(filed))
	s.makeRoom(&batch, tier)
	s.oldest[tier] = min(s.oldest[tier], filed.ageKey())
	batch.Set(usedKey, wire.Encode(s.used))
	s.config.KV.Write(&batch)
	s.unsynced += filed.Size
	s.config.KV.Sync(func() { s.unsynced -= filed.Size })
	s.note(id.Stream)
	s.forgetBound(page)
	s.config.OnPage(page)
	return true
}

// makeRoom drops a tier's oldest pages. It stops after a few, so that a lowered limit is reached in small steps.
func (s *Shelf) makeRoom(batch *disk.Batch, tier logbook.Tier) {
	const mostChanges = 256
	limit := s.config.Limit() / 16 * sixteenths[tier]
	if s.used[tier] <= limit {
		return
	}
	// Pages from a clock that was far ahead would otherwise outlast every other site's, however new.
	prefix, future := fmt.Sprintf("%s%d/", agePrefix, tier), s.config.Loop.Now().Add(farAhead).Unix()
	if len(s.sites) > 1 {
		for misdated := range scan[card](s.config.KV, prefix, prefix+sortable(future)) {
			s.drop(batch, misdated)
			if s.used[tier] <= limit || len(batch.Changes) > mostChanges {
				return
			}
		}
	}
	for oldest := range scan[card](s.config.KV, prefix, s.oldest[tier]) {
		if len(s.sites) > 1 && oldest.To >= future {
			return
		}
		s.drop(batch, oldest)
		s.oldest[tier] = oldest.ageKey()
		if s.used[tier] <= limit || len(batch.Changes) > mostChanges {
			return
		}
	}
}

func (s *Shelf) drop(batch *disk.Batch, filed card) {
	stream := filed.ID.Stream
	batch.Delete(pageKey(filed.ID))
	batch.Delete(filed.timeKey())
	batch.Delete(filed.ageKey())
	s.used[stream.Tier] -= int64(filed.Size)
	state := s.state(stream)
	state.Held = state.Held.Without(filed.ID.Number)
	s.save(batch, state)
	if len(state.Held) == 0 && len(s.sites[stream.Site]) > mostStreams {
		delete(s.sites[stream.Site], stream)
		batch.Delete(stateKey(stream))
	}
}

// MarkSent notes that a page has been passed on.
func (s *Shelf) MarkSent(id logbook.ID) {
	s.mergeSent(id.Stream, span.One(id.Number))
	s.note(id.Stream)
}

func (s *Shelf) mergeSent(stream logbook.Stream, sent span.Set) {
	if len(sent.Minus(s.State(stream).Sent)) == 0 {
		return
	}
	var batch disk.Batch
	state := s.state(stream)
	state.Sent = state.Sent.Or(sent)
	s.save(&batch, state)
	s.config.KV.Write(&batch) // if a crash loses this, the pages only go twice
}

// SetContents keeps a site's, unless it has later ones.
func (s *Shelf) SetContents(site contact.Node, contents logbook.Contents) {
	if contents.Time <= ContentsOf(s.config.KV, site).Time {
		return
	}
	var batch disk.Batch
	batch.Set(contentsKey(site), wire.Encode(contents))
	s.config.KV.Write(&batch)
	s.newContents[site] = true
	s.tellSoon()
}
