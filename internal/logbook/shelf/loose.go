package shelf

import (
	"slices"

	"lodestar/internal/logbook"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// MostLoose bounds the events of one replica that are on no page yet.
const MostLoose = 4096

// Entrust has the other replicas remember an event until they have a page with it.
func (s *Shelf) Entrust(event logbook.Event) {
	for index := range s.siblings {
		s.entrustTo(index, []logbook.Event{event})
	}
}

func (s *Shelf) entrustTo(index int, events []logbook.Event) {
	if s.siblings[index].up && len(events) > 0 {
		s.config.Send(lan.Replica(index), wire.Encode(siblingMessage{Loose: events}))
	}
}

// forgetBound drops the entrusted events that a page has.
func (s *Shelf) forgetBound(page logbook.Page) {
	entrusted := slices.ContainsFunc(s.siblings[:], func(other sibling) bool { return len(other.loose) > 0 })
	if !entrusted || page.ID.Stream.Tier != logbook.Events {
		return
	}
	events, _ := page.Events() // one that cannot be read has none
	bound := map[[2]uint64]bool{}
	for _, e := range events {
		bound[[2]uint64{e.Epoch, e.Number}] = true
	}
	for index := range s.siblings {
		other := &s.siblings[index]
		other.loose = slices.DeleteFunc(other.loose, func(e logbook.Event) bool { return bound[[2]uint64{e.Epoch, e.Number}] })
	}
}
