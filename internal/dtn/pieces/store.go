// Package pieces stores the pieces of patches at one node, with its custody of them.
//
// A piece in custody is never evicted. The rest are cache. The store knows no
// routes, and asks its Owner what is wanted.
package pieces

import (
	"errors"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const claimPrefix = "custody/claims/"

// Config is what a store is made of. The ground has a Source and no Blobs.
type Config struct {
	Role   message.Role
	Loop   loop.Loop
	KV     disk.KV
	Blobs  disk.Blobs
	Source Source
}

// Source is the part of the ground's depot that the node reads.
type Source interface {
	Piece(patch digest.Sum, index int) (message.Piece, bool)
}

// Owner is the node that a store belongs to.
type Owner interface {
	// Capacity is the disk that a relay has for pieces.
	Capacity() int64
	// Lacks is the pieces that a cluster is not known to have.
	Lacks(cluster contact.Node, p *Patch) span.Set
	// StillBound reports whether custody of a piece is worth taking.
	StillBound(p *Patch, to Bound, index int) bool

	// Landed gives the new pieces that are durable, and says whether one completed its patch.
	Landed(fresh []*Arrival, completed bool)
	// Shrank says that cache was evicted, or custody ended.
	Shrank()
	// Damaged says that a piece could not be read, and is forgotten.
	Damaged(p *Patch)
}

// Store is the pieces at this node, and its custody of them.
type Store struct {
	config Config
	owner  Owner

	patches map[digest.Short]*Patch
	// Used is the disk that all pieces take, and pinned that of those in custody.
	Used, Pinned int64
	// Released is the custody that has ended since the owner last cleared this.
	Released int64
	touches  uint64
	// victims are patches to evict from, the first to go last.
	victims []*Patch
	// parts are the keys of those of fetched files.
	parts []string
	// partSpace is the room of each kind of them.
	partSpace [partKinds]int64

	// owed holds, for each cluster, the patches that have a claim for it.
	owed map[contact.Node]map[digest.Short]*Patch
	// unsaved patches have claims that differ from the stored ones.
	unsaved map[digest.Short]*Patch
	// routine and urgent are one queue, unless the disk has two lanes.
	routine, urgent *queue
	// queued has the queue of each piece that is arriving.
	queued map[pieceOf]*queue

	scrubber *loop.Alarm
	scrubbed scrubPlace
	// unchecked is set until every piece found at a relay's start has been read.
	// A damaged disk may have lost the claims on them too.
	unchecked bool
}

// Arrival is a piece on its way to the disk.
type Arrival struct {
	Patch *Patch
	Index int
	Bound []Bound
	// Done is told whether the piece and its claims are durable.
	Done func(stored bool)
}

// A queue has the arrivals that wait for a lane's next fsync, and syncing is set during one.
type queue struct {
	lane     disk.Lane
	arrivals []*Arrival
	syncing  bool
}

type pieceOf struct {
	patch *Patch
	index int
}

// Open lists the pieces and claims that are on the disk.
func Open(config Config, owner Owner) *Store {
	s := &Store{
		config: config, owner: owner, patches: map[digest.Short]*Patch{}, unsaved: map[digest.Short]*Patch{},
		owed: map[contact.Node]map[digest.Short]*Patch{}, queued: map[pieceOf]*queue{}, routine: &queue{lane: config.Blobs},
	}
	s.urgent = s.routine
	if laned, ok := config.Blobs.(disk.Laned); ok {
		s.urgent = &queue{lane: laned.Urgent()}
	}
	s.scrubber = loop.NewAlarm(config.Loop, s.scrub)
	s.load()
	return s
}

// Find is nil for a patch that is neither held nor wanted.
func (s *Store) Find(short digest.Short) *Patch { return s.patches[short] }

// All lists the patches in order of id.
func (s *Store) All() []*Patch { return sorted.Values(s.patches) }

// Len counts the patches.
func (s *Store) Len() int { return len(s.patches) }

// Idle reports whether all that has arrived is durable.
func (s *Store) Idle() bool { return !s.routine.syncing && !s.urgent.syncing }

// DemandChanged says that what clusters want, and so what to evict, has changed.
func (s *Store) DemandChanged() { s.victims = nil }

// Patch finds or adds a patch. It is nil if another has the same short id.
func (s *Store) Patch(id digest.Sum, size int64) *Patch {
	p := s.patches[id.Short()]
	if p == nil && size >= 0 && size <= message.MaxPatchSize {
		p = newPatch(id, size)
		if s.config.Role == message.Ground {
			p.Held = span.Whole(p.Count)
		}
		s.patches[p.Short] = p
	}
	if p == nil || p.ID != id {
		return nil
	}
	return p
}

// Tidy forgets a patch of which nothing is left to know.
func (s *Store) Tidy(p *Patch) {
	empty := s.config.Role == message.Ground || len(p.Held)+len(p.arriving)+len(p.Claims) == 0
	if empty && len(p.Wanted) == 0 && s.patches[p.Short] == p {
		delete(s.patches, p.Short)
	}
}

type storedClaim struct {
	_      struct{} `cbor:",toarray"`
	Bound  Bound
	Pieces span.Runs
}

var errNoRoom = errors.New("there is no room for the piece")

// Keep keeps a verified piece, with custody for the clusters that it is bound for.
func (s *Store) Keep(a *Arrival, encoded []byte, priority message.Priority) (again bool, err error) {
	p := a.Patch
	s.touches++
	p.Touched = s.touches
	again = p.Built || p.Held.Has(a.Index) || p.arriving.Has(a.Index)
	if again && len(a.Bound) > 0 && !p.Claims.all().Has(a.Index) && !s.withinShare(p.Space(span.One(a.Index)), priority) {
		return true, errNoRoom
	}
	q := s.queueFor(a, priority)
	if !again {
		// Marked first, so that evicting its other pieces does not forget the patch.
		p.arriving.Add(a.Index, a.Index+1)
		space := p.Space(span.One(a.Index))
		if err = errNoRoom; s.makeRoom(p, space, priority, len(a.Bound) > 0) {
			err = s.put(q.lane, p, a.Index, encoded)
		}
		if err != nil {
			p.arriving = p.arriving.Without(a.Index)
			return false, err
		}
		s.Used += space
		s.queued[pieceOf{p, a.Index}] = q
	}
	if !p.Built && len(a.Bound) > 0 {
		for _, to := range a.Bound {
			if s.owner.StillBound(p, to, a.Index) {
				p.Claims = p.Claims.With(to, span.Span{Lo: a.Index, Hi: a.Index + 1})
			}
		}
		s.claimsChanged(p)
	}
	q.arrivals = append(q.arrivals, a)
	s.saveSoon(q)
	return again, nil
}

// queueFor has a second copy wait with the first, since only that lane's fsync covers it.
func (s *Store) queueFor(a *Arrival, priority message.Priority) *queue {
	if q := s.queued[pieceOf{a.Patch, a.Index}]; q != nil {
		return q
	}
	if priority == message.Urgent {
		return s.urgent
	}
	return s.routine
}

// put gives up the cache, and then the parts of files, if the disk is fuller than this node's own count.
func (s *Store) put(lane disk.Lane, p *Patch, index int, encoded []byte) error {
	err := lane.Put(p.BlobKey(index), encoded)
	if used := s.Used; err != nil && s.config.Role == message.Relay {
		s.evict(4*message.PieceSize, sentAhead)
		if s.Used < used {
			err = lane.Put(p.BlobKey(index), encoded)
		}
	}
	for err != nil && len(s.parts) > 0 {
		s.DropPart(s.parts[len(s.parts)-1])
		err = lane.Put(p.BlobKey(index), encoded)
	}
	return err
}

func (s *Store) saveSoon(q *queue) {
	if !q.syncing {
		q.syncing = true
		s.config.Loop.Post(func() { s.save(q) })
	}
}

// save makes all that has arrived durable under one fsync of each store. Only then is a
// piece accepted, or a power cut could lose one whose sender had let it go.
func (s *Store) save(q *queue) {
	var batch disk.Batch
	for _, p := range sorted.Values(s.unsaved) {
		key := claimPrefix + string(p.ID[:8])
		var stored []storedClaim
		for _, c := range p.Claims {
			stored = append(stored, storedClaim{Bound: c.Bound, Pieces: c.Pieces.Runs()})
		}
		if len(stored) == 0 {
			batch.Delete(key)
		} else {
			batch.Set(key, wire.Encode(stored))
		}
	}
	clear(s.unsaved)
	s.config.KV.Write(&batch)
	arrivals := q.arrivals
	q.arrivals = nil
	if len(arrivals) == 0 {
		q.syncing = false
		return
	}
	pending, stored := 2, true
	synced := func() {
		pending--
		if pending > 0 {
			return
		}
		q.syncing = false
		s.land(q, arrivals, stored)
		if len(q.arrivals)+len(s.unsaved) > 0 {
			s.saveSoon(q)
		}
	}
	s.config.KV.Sync(synced)
	q.lane.Sync(func(err error) {
		stored = err == nil
		synced()
	})
}

func (s *Store) land(q *queue, arrivals []*Arrival, stored bool) {
	completed, fresh := false, make([]*Arrival, 0, len(arrivals))
	for _, a := range arrivals {
		p := a.Patch
		if s.queued[pieceOf{p, a.Index}] == q {
			delete(s.queued, pieceOf{p, a.Index})
			p.arriving = p.arriving.Without(a.Index)
			p.Held.Add(a.Index, a.Index+1)
			if !stored || p.Built {
				s.Discard(p, span.One(a.Index))
			} else {
				fresh = append(fresh, a)
			}
		}
		completed = completed || p.Held.Count() == p.Count
		a.Done(p.Built || p.Held.Has(a.Index) && stored)
	}
	s.scrubSoon()
	s.owner.Landed(fresh, completed)
}

// Read returns a piece in its wire form. One that proves damaged is forgotten.
func (s *Store) Read(p *Patch, index int) (encoded []byte, ok bool) { return s.ReadInto(nil, p, index) }

// ReadInto is Read, which may overwrite a buffer to save making one. That must not be an earlier result.
func (s *Store) ReadInto(buffer []byte, p *Patch, index int) (encoded []byte, ok bool) {
	if !p.Held.Has(index) {
		return nil, false
	}
	if s.config.Role == message.Ground {
		if encoded, ok = s.fromSource(buffer, p, index); !ok {
			p.Held = nil
			s.owner.Damaged(p)
		}
		return encoded, ok
	}
	if encoded, ok = s.fromBlobs(buffer, p.BlobKey(index)); !ok {
		s.config.Loop.Log().Warn("a stored piece is damaged", "patch", p.Short, "index", index)
		s.Discard(p, span.One(index))
		s.owner.Damaged(p)
	}
	return encoded, ok
}

// The stores on a real disk can fill a buffer.
type (
	fillingSource interface {
		EncodePiece(buffer []byte, patch digest.Sum, index int) ([]byte, bool)
	}
	fillingBlobs interface {
		GetInto(buffer []byte, key string) ([]byte, bool)
	}
)

func (s *Store) fromSource(buffer []byte, p *Patch, index int) ([]byte, bool) {
	if source, fills := s.config.Source.(fillingSource); fills {
		return source.EncodePiece(buffer, p.ID, index)
	}
	if piece, ok := s.config.Source.Piece(p.ID, index); ok {
		return piece.Encode(), true
	}
	return nil, false
}

func (s *Store) fromBlobs(buffer []byte, key string) ([]byte, bool) {
	if blobs, fills := s.config.Blobs.(fillingBlobs); fills {
		return blobs.GetInto(buffer, key)
	}
	return s.config.Blobs.Get(key)
}

// Discard deletes held pieces, with any claims on them.
func (s *Store) Discard(p *Patch, pieces span.Set) {
	for _, r := range pieces {
		for index := r.Lo; index < r.Hi; index++ {
			s.config.Blobs.Delete(p.BlobKey(index))
		}
	}
	s.Used -= p.Space(pieces)
	p.Held = p.Held.Minus(pieces)
	if len(p.Claims) > 0 {
		for k := range p.Claims {
			p.Claims[k].Pieces = p.Claims[k].Pieces.Minus(pieces)
		}
		s.claimsChanged(p)
	}
	s.Tidy(p)
}
