package fetched

import (
	"slices"
	"time"

	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// All three replicas hear the radio, so they copy only what one has missed.

// pullWindow is how many parts are asked of another replica at once.
const pullWindow = 16

// offerAgainAfter is how long after the last pull a replica repeats its offer.
const offerAgainAfter = 10 * time.Minute

// sibling is what is known of another replica.
type sibling struct {
	up bool
	// has is what it last said that it holds, less what it has since failed to send.
	has []holding
	// asked is what it has yet to send.
	asked *holding
}

type holding struct {
	_     struct{} `cbor:",toarray"`
	ID    ID
	Parts span.Runs
}

// siblingMessage has one field set. A Pull is answered with each Part, and then Pulled.
type siblingMessage struct {
	Offer  []holding `cbor:"1,keyasint,omitempty"`
	Pull   *holding  `cbor:"2,keyasint,omitempty"`
	Part   []byte    `cbor:"3,keyasint,omitempty"`
	Pulled bool      `cbor:"4,keyasint,omitempty"`
}

func (s *Store) send(to int, m siblingMessage) {
	s.config.Net.Send(lan.Replica(to), lan.Files, wire.Encode(m))
}

func (s *Store) offerAll() {
	for index := range s.siblings {
		s.offer(index)
	}
}

func (s *Store) offer(to int) {
	var offer []holding
	for _, f := range s.Files() {
		offer = append(offer, holding{ID: f.ID, Parts: f.Held.Runs()})
	}
	if s.siblings[to].up && len(offer) > 0 {
		s.send(to, siblingMessage{Offer: offer})
	}
}

// Copied reports whether another replica has said that all of a file is on its disk.
func (s *Store) Copied(f *File) bool {
	whole := func(h holding) bool { return h.ID == f.ID && h.Parts.Set().Count() == f.Parts }
	return slices.ContainsFunc(s.siblings[:], func(other sibling) bool { return slices.ContainsFunc(other.has, whole) })
}

// Lacking counts the chosen files of which another replica has offered a part that is not here.
func (s *Store) Lacking(chosen func(ID) bool) int {
	lacking := map[ID]bool{}
	for _, other := range s.siblings {
		for _, h := range other.has {
			if len(s.lacks(h)) > 0 && chosen(h.ID) {
				lacking[h.ID] = true
			}
		}
	}
	return len(lacking)
}

func (s *Store) lacks(h holding) span.Set {
	if f := s.files[h.ID]; f != nil {
		return h.Parts.Set().Minus(f.Held)
	}
	return h.Parts.Set()
}

// Pull asks for the next parts that are wanted, and that another replica has. It goes on by itself.
func (s *Store) Pull() {
	if slices.ContainsFunc(s.siblings[:], func(other sibling) bool { return other.asked != nil }) {
		return
	}
	for index := range s.siblings {
		other := &s.siblings[index]
		for _, h := range other.has {
			if lacking := s.lacks(h); len(lacking) > 0 && s.config.Wanted(h.ID) {
				other.asked = &holding{ID: h.ID, Parts: lacking.First(pullWindow).Runs()}
				s.send(index, siblingMessage{Pull: other.asked})
				return
			}
		}
	}
}

// pulled ends a pull once its parts are durable. Those that did not get here are
// not asked for again before the next offer, or a full disk would ask without end.
func (s *Store) pulled(other *sibling, asked *holding) {
	if other.asked != asked {
		return
	}
	failed := s.lacks(*asked)
	for i, h := range other.has {
		if h.ID == asked.ID {
			other.has[i].Parts = h.Parts.Set().Minus(failed).Runs()
		}
	}
	other.asked = nil
	s.Pull()
}

func (s *Store) serve(to int, asked holding) {
	for index := range asked.Parts.Set().First(pullWindow).All {
		if body, ok := s.config.Blobs.Get(asked.ID.key(index)); ok {
			s.send(to, siblingMessage{Part: body})
		} else {
			s.lose(asked.ID, index)
		}
	}
	s.send(to, siblingMessage{Pulled: true})
	// A replica that fails to store these forgets that they are here. Without another
	// offer it would never copy them, nor count the file as safe on two disks.
	s.repeat.Stop()
	s.repeat.Within(offerAgainAfter)
}

type siblingHandler struct{ *Store }

func (h siblingHandler) Up(peer lan.Peer) {
	h.siblings[peer.Index].up = true
	h.offer(peer.Index)
}

func (h siblingHandler) Down(peer lan.Peer) {
	h.siblings[peer.Index] = sibling{}
	h.Pull()
}

func (h siblingHandler) Receive(peer lan.Peer, data []byte) {
	other := &h.siblings[peer.Index]
	switch m, err := wire.Decode[siblingMessage](data); {
	case err != nil:
		h.config.Loop.Log().Warn("dropped a replica's message about a fetched file", "from", peer, "error", err)
	case m.Offer != nil:
		other.has = m.Offer
		h.config.Changed()
		h.Pull()
	case m.Pull != nil:
		h.serve(peer.Index, *m.Pull)
	case other.asked == nil:
	case m.Part != nil:
		h.Take(other.asked.ID.Cluster, m.Part, func(bool) {})
	case m.Pulled:
		asked := other.asked
		h.config.Blobs.Sync(func(error) { h.pulled(other, asked) })
	}
}
