package outbox

import (
	"errors"
	"maps"
	"slices"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// cratesPerMessage keeps news within one.
const cratesPerMessage = 4096

// Store is where a node keeps crates. Most nodes never have one, so it is opened at its first use.
type Store struct {
	// Exists is set if an earlier process has opened it.
	Exists bool
	Open   func() (depot.Crates, error)
}

// stock is the crates on one node's disk.
type stock struct {
	loop  loop.Loop
	store Store
	// depot is nil until it is opened. failure is why it could not be.
	depot   depot.Crates
	failure error
	crates  map[digest.Sum]message.Crate
	// dropped are those that the depot has yet to delete.
	dropped map[digest.Sum]bool
	// loaded is set once crates has all that was on the disk at the start.
	loaded, reading bool
	// changed is first called once it is loaded.
	changed func(has []message.Crate, gone []digest.Sum)
	review  *loop.Alarm
}

func newStock(l loop.Loop, store Store, changed func([]message.Crate, []digest.Sum)) *stock {
	s := &stock{loop: l, store: store, crates: map[digest.Sum]message.Crate{}, dropped: map[digest.Sum]bool{}, changed: changed, loaded: !store.Exists}
	s.review = loop.NewAlarm(l, s.compare)
	if store.Exists {
		s.review.Within(0)
	}
	return s
}

// open reports whether the depot can be used. If not, it is tried again, and changed is called once it can.
func (s *stock) open() bool {
	if s.depot != nil || s.store.Open == nil {
		return s.depot != nil
	}
	opened, err := s.store.Open()
	s.failure = err
	if err != nil {
		s.loop.Log().Warn("cannot open the outbox's store", "error", err)
		s.review.Within(loop.Wall(s.loop, retryAfter))
		return false
	}
	s.depot = opened
	s.depot.Watch(func() { s.review.Within(0) })
	s.review.Within(0)
	return true
}

// compare brings crates level with the depot, and lets that delete what was dropped.
func (s *stock) compare() {
	if s.reading || !s.open() {
		return
	}
	whole, kept := s.depot.Releases(), []digest.Sum{}
	present := slices.Clone(whole)
	for _, damage := range s.depot.Damaged() {
		present = append(present, damage.Release) // another node's copy may mend it
	}
	dropped := map[digest.Sum]bool{}
	for _, id := range present {
		if s.dropped[id] {
			dropped[id] = true
		} else {
			kept = append(kept, id)
		}
	}
	s.dropped = dropped
	s.depot.Retain(kept)

	gone := slices.DeleteFunc(slices.Collect(maps.Keys(s.crates)), s.depot.Has)
	slices.SortFunc(gone, digest.Sum.Compare)
	for _, id := range gone {
		delete(s.crates, id)
	}
	s.reading = true
	s.read(slices.DeleteFunc(whole, func(id digest.Sum) bool { return s.has(id) || dropped[id] }), nil, gone)
}

func (s *stock) read(unread []digest.Sum, found []message.Crate, gone []digest.Sum) {
	if len(unread) == 0 {
		for _, c := range found {
			s.crates[c.Release] = c
		}
		s.reading, s.loaded = false, true
		s.changed(found, gone)
		if len(found) > 0 {
			s.review.Within(0) // the depot may have changed meanwhile
		}
		return
	}
	s.depot.Label(unread[0], func(label message.Crate, err error) {
		if err == nil {
			found = append(found, label)
		} else {
			s.loop.Log().Warn("cannot read a crate", "crate", unread[0].Short(), "error", err)
			s.dropped[unread[0]] = errors.Is(err, crate.ErrMalformed)
			s.review.Within(loop.Wall(s.loop, retryAfter))
		}
		s.read(unread[1:], found, gone)
	})
}

func (s *stock) has(id digest.Sum) bool { return !s.crates[id].Release.IsZero() }

// all lists them, oldest first.
func (s *stock) all() []message.Crate {
	return slices.SortedFunc(maps.Values(s.crates), message.Crate.Compare)
}

// drop deletes a crate. changed is not told.
func (s *stock) drop(id digest.Sum) {
	delete(s.crates, id)
	s.dropped[id] = true
	s.review.Within(0)
}

// expect is for a crate that is about to be put in the depot, which may still have it from before.
func (s *stock) expect(id digest.Sum) {
	if s.dropped[id] {
		delete(s.dropped, id)
		s.review.Within(0)
	}
}

// fetch gets a crate from the controllers.
func (s *stock) fetch(id digest.Sum, done func(error)) {
	if !s.open() {
		s.loop.Post(func() { done(errors.Join(errors.New("this node has no store for crates"), s.failure)) })
		return
	}
	s.expect(id)
	s.depot.Fetch(id, done)
}

// tell sends news, in as many messages as it needs.
func tell(net lan.Net, to lan.Peer, n news) {
	for ; len(n.Has) > cratesPerMessage; n.Has = n.Has[cratesPerMessage:] {
		net.Send(to, lan.Outbox, wire.Encode(news{Has: n.Has[:cratesPerMessage], More: true}))
	}
	net.Send(to, lan.Outbox, wire.Encode(n))
}
