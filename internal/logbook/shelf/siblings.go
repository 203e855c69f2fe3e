package shelf

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const (
	// tellAfter is in wall time. Most pages reach every ground replica by themselves meanwhile.
	tellAfter = time.Second
	// statesPerMessage and pullWindow bound a message, and the work that it causes.
	statesPerMessage = 1000
	pullWindow       = 64
	// Up to fewStreams are put in order for each pull. An empty replica of a wide fleet would sort 100,000 for every 64 pages.
	fewStreams = 4 * pullWindow
	// pullAgainAfter is how long a shelf waits whose disk was behind.
	pullAgainAfter = time.Minute
)

// sibling is what is known of another replica.
type sibling struct {
	up, asked bool
	// has is what it last said that it holds, and more the part of that which this shelf may lack.
	has, more map[logbook.Stream]span.Set
	// next are some of more's streams, in the order in which they are to be pulled.
	next []logbook.Stream
	// loose are its own events, until this shelf has a page with them.
	loose []logbook.Event
}

// siblingMessage is news, a Pull, or the answer to one.
type siblingMessage struct {
	States   []State                           `cbor:"1,keyasint,omitempty"`
	Contents map[contact.Node]logbook.Contents `cbor:"2,keyasint,omitempty"`
	Pull     []logbook.ID                      `cbor:"3,keyasint,omitempty"`
	Pages    []logbook.Page                    `cbor:"4,keyasint,omitempty"`
	Pulled   bool                              `cbor:"5,keyasint,omitempty"`
	Loose    []logbook.Event                   `cbor:"430,keyasint,omitempty"`
}

var _ lan.Handler = (*Shelf)(nil)

// Copied reports whether another replica has a page on its disk, or none is in reach.
func (s *Shelf) Copied(id logbook.ID) bool {
	alone := true
	for _, other := range s.siblings {
		if other.has[id.Stream].Has(id.Number) {
			return true
		}
		alone = alone && !other.up
	}
	return alone || !s.State(id.Stream).Held.Has(id.Number)
}

// Copying reports whether it is fetching pages from another replica.
func (s *Shelf) Copying() bool {
	return slices.ContainsFunc(s.siblings[:], func(other sibling) bool { return other.asked })
}

// Behind reports whether another replica has offered more pages than one pull brings.
func (s *Shelf) Behind() bool {
	return slices.ContainsFunc(s.siblings[:], func(other sibling) bool { return len(other.more) > 0 })
}

func (s *Shelf) note(stream logbook.Stream) {
	s.news[stream] = true
	s.tellSoon()
}

func (s *Shelf) tellSoon() { s.telling.Within(loop.Wall(s.config.Loop, tellAfter)) }

func (s *Shelf) tell() {
	s.offer(inOrder(s.news), slices.Sorted(maps.Keys(s.newContents)), 0, 1, 2)
	clear(s.news)
	clear(s.newContents)
}

// offer waits until what it says is durable, since a source forgets its entries on that word.
func (s *Shelf) offer(streams []logbook.Stream, sites []contact.Node, to ...int) {
	var messages [][]byte
	for some := range slices.Chunk(streams, statesPerMessage) {
		var m siblingMessage
		for _, stream := range some {
			if state := s.State(stream); len(state.Held) > 0 {
				m.States = append(m.States, state)
			}
		}
		messages = append(messages, wire.Encode(m))
	}
	for some := range slices.Chunk(sites, statesPerMessage) {
		m := siblingMessage{Contents: map[contact.Node]logbook.Contents{}}
		for _, site := range some {
			m.Contents[site] = ContentsOf(s.config.KV, site)
		}
		messages = append(messages, wire.Encode(m))
	}
	if len(messages) == 0 {
		return
	}
	s.config.KV.Sync(func() {
		for _, index := range to {
			for _, message := range messages {
				if s.siblings[index].up {
					s.config.Send(lan.Replica(index), message)
				}
			}
		}
	})
}

// Up implements lan.Handler.
func (s *Shelf) Up(peer lan.Peer) {
	if peer.Machine {
		return
	}
	s.siblings[peer.Index] = sibling{up: true, has: map[logbook.Stream]span.Set{}, more: map[logbook.Stream]span.Set{}}
	var streams []logbook.Stream
	sites := slices.Sorted(maps.Keys(s.sites))
	for _, site := range sites {
		streams = append(streams, s.Streams(site)...)
	}
	s.offer(streams, sites, peer.Index)
	if s.config.Loose != nil {
		s.entrustTo(peer.Index, s.config.Loose())
	}
}

// Down implements lan.Handler.
func (s *Shelf) Down(peer lan.Peer) {
	if peer.Machine {
		return
	}
	orphans := s.siblings[peer.Index].loose
	s.siblings[peer.Index] = (sibling{})
	if len(orphans) > 0 {
		s.config.OnOrphans(orphans)
	}
}

// Receive implements lan.Handler.
func (s *Shelf) Receive(peer lan.Peer, data []byte) {
	m, err := wire.DecodeOwn[siblingMessage](data)
	if err != nil || peer.Machine || !s.siblings[peer.Index].up {
		return
	}
	other := &s.siblings[peer.Index]
	if s.config.OnOrphans != nil {
		other.loose = append(other.loose[max(0, len(other.loose)-MostLoose):], m.Loose...)
	}
	for _, state := range m.States {
		other.has[state.Stream], other.more[state.Stream] = state.Held, state.Held
		s.mergeSent(state.Stream, state.Sent)
	}
	for _, site := range slices.Sorted(maps.Keys(m.Contents)) {
		s.SetContents(site, m.Contents[site])
	}
	if m.Pull != nil {
		s.serve(peer, m.Pull)
	}
	other.asked = other.asked && !m.Pulled
	if s.take(other, m.Pages) {
		s.pull(peer)
	} else {
		s.config.Loop.After(pullAgainAfter, func() { s.pull(peer) })
	}
	if m.States != nil {
		s.config.OnCopies()
	}
}

func (s *Shelf) take(other *sibling, pages []logbook.Page) (all bool) {
	all = true
	for _, page := range pages {
		if id := page.ID; page.Sound() && !s.Put(page) {
			other.more[id.Stream], all = other.more[id.Stream].Or(span.One(id.Number)), false
		}
	}
	return all
}

func (s *Shelf) serve(peer lan.Peer, ids []logbook.ID) {
	answer := siblingMessage{Pulled: true}
	for _, id := range ids {
		if page, ok := Read(s.config.KV, id); ok {
			answer.Pages = append(answer.Pages, page)
		}
	}
	s.config.Send(peer, wire.Encode(answer))
}

// pull asks for the next pages that another replica has, and this one never had.
func (s *Shelf) pull(peer lan.Peer) {
	other := &s.siblings[peer.Index]
	if other.asked {
		return
	}
	var ids []logbook.ID
	if len(other.more) <= fewStreams {
		other.next = nil
	}
	for ; len(other.more) > 0; other.next = other.next[1:] {
		if len(other.next) == 0 {
			other.next = inOrder(other.more)
		}
		stream := other.next[0]
		lacking := other.more[stream].Minus(s.State(stream).Had)
		asked := lacking.First(pullWindow - len(ids))
		for number := range asked.All {
			ids = append(ids, logbook.ID{Stream: stream, Number: number})
		}
		other.more[stream] = lacking.Minus(asked)
		if len(ids) == pullWindow {
			break
		}
		delete(other.more, stream)
	}
	other.asked = len(ids) > 0
	if other.asked {
		s.config.Send(peer, wire.Encode(siblingMessage{Pull: ids}))
	}
}
