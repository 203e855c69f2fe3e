package custody

import (
	"encoding/binary"
	"errors"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

const (
	claimPrefix = "custody/claims/"
	// piecesGap is how soon part of a patch is passed on. A whole one goes at once.
	piecesGap = 10 * time.Second
)

// hold is the pieces at this node, and its custody of them.
type hold struct {
	patches map[digest.Short]*patch
	// used is the disk that all pieces take, and pinned that of those in custody.
	used, pinned int64
	touches      uint64
	// victims are patches to evict from, the first to go last.
	victims []*patch

	receipts receipts
	// unsaved patches have claims that differ from the stored ones.
	unsaved map[digest.Short]*patch
	// arrivals wait for the next fsync, and syncing is set during one.
	arrivals []*arrival
	syncing  bool

	// news tells the queues of pieces that have arrived.
	news *loop.Alarm

	scrubber *loop.Alarm
	scrubbed scrubPlace
	// unchecked is set until every piece found at a relay's start has been read.
	// A damaged disk may have lost the claims on them too.
	unchecked bool
}

// patch is one that this node holds pieces of, or that a cluster wants.
type patch struct {
	id    digest.Sum
	short digest.Short
	size  int64
	count int
	// held pieces are durable; the ground holds all. Arriving ones are not yet.
	held, arriving spans
	// claims may be released, but their pieces are never evicted.
	claims claims
	pinned int64
	wanted map[contact.Node]message.Priority
	team   string
	// touched orders patches by their latest use.
	touched uint64
	// At a cluster: its target is here, or it did not apply.
	built, rejected bool
}

// arrival is a piece on its way to the disk.
type arrival struct {
	patch *patch
	index int
	bound []bound
	// done is told whether the piece and its claims are durable.
	done func(stored bool)
}

func newPatch(id digest.Sum, size int64) *patch {
	return &patch{id: id, short: id.Short(), size: size, count: message.PieceCount(size)}
}

// patch finds or adds a patch. It is nil if another has the same short id.
func (n *Node) patch(id digest.Sum, size int64) *patch {
	p := n.hold.patches[id.Short()]
	if p == nil && size >= 0 && size <= message.MaxPatchSize {
		p = newPatch(id, size)
		if n.self == n.ground {
			p.held = whole(p.count)
		}
		n.hold.patches[p.short] = p
	}
	if p == nil || p.id != id {
		return nil
	}
	return p
}

func (p *patch) want(cluster contact.Node, priority message.Priority) {
	if p.wanted == nil {
		p.wanted = map[contact.Node]message.Priority{}
	}
	if was, ok := p.wanted[cluster]; !ok || priority < was {
		p.wanted[cluster] = priority
	}
}

// tidy forgets a patch of which nothing is left to know.
func (n *Node) tidy(p *patch) {
	empty := n.self == n.ground || len(p.held)+len(p.arriving)+len(p.claims) == 0
	if empty && len(p.wanted) == 0 && n.hold.patches[p.short] == p {
		delete(n.hold.patches, p.short)
	}
}

// blobKey says enough that pieces can be listed without reading them.
func (p *patch) blobKey(index int) string {
	key := binary.BigEndian.AppendUint64(p.id[:], uint64(p.size))
	return string(binary.BigEndian.AppendUint32(key, uint32(index)))
}

const blobKeyLen = len(digest.Sum{}) + 8 + 4

type storedClaim struct {
	_      struct{} `cbor:",toarray"`
	Bound  bound
	Pieces runs
}

var errNoRoom = errors.New("there is no room for the piece")

// store keeps a verified piece, with custody for the clusters that it is bound for.
func (n *Node) store(a *arrival, encoded []byte, priority message.Priority) (again bool, err error) {
	p := a.patch
	n.hold.touches++
	p.touched = n.hold.touches
	again = p.built || p.held.has(a.index) || p.arriving.has(a.index)
	if !again {
		// Marked first, so that evicting its other pieces does not forget the patch.
		p.arriving.add(a.index, a.index+1)
		space := p.space(spans{{a.index, a.index + 1}})
		if err = errNoRoom; n.makeRoom(p, space, priority, len(a.bound) > 0) {
			err = n.put(p, a.index, encoded)
		}
		if err != nil {
			p.arriving = p.arriving.without(a.index)
			return false, err
		}
		n.hold.used += space
	}
	if !p.built && len(a.bound) > 0 {
		for _, to := range a.bound {
			if n.stillBound(p, to, a.index) {
				p.claims = p.claims.with(to, a.index)
			}
		}
		n.claimsChanged(p)
	}
	n.hold.arrivals = append(n.hold.arrivals, a)
	n.saveSoon()
	return again, nil
}

// put gives up the cache if the disk is fuller than this node's own count.
func (n *Node) put(p *patch, index int, encoded []byte) error {
	err := n.config.Blobs.Put(p.blobKey(index), encoded)
	if err != nil && n.self.Role == message.Relay && n.evict(4*message.PieceSize, false) {
		err = n.config.Blobs.Put(p.blobKey(index), encoded)
	}
	return err
}

func (n *Node) saveSoon() {
	if !n.hold.syncing {
		n.hold.syncing = true
		n.loop.Post(n.save)
	}
}

// save makes all that has arrived durable under one fsync of each store.
func (n *Node) save() {
	h := &n.hold
	var batch disk.Batch
	for _, p := range sortedValues(h.unsaved) {
		key := claimPrefix + string(p.id[:8])
		var stored []storedClaim
		for _, c := range p.claims {
			stored = append(stored, storedClaim{Bound: c.bound, Pieces: c.pieces.runs()})
		}
		if len(stored) == 0 {
			batch.Delete(key)
		} else {
			batch.Set(key, wire.Encode(stored))
		}
	}
	clear(h.unsaved)
	n.config.KV.Write(&batch)
	arrivals := h.arrivals
	if h.arrivals = nil; len(arrivals) == 0 {
		h.syncing = false
		return
	}
	pending, stored := 2, true
	synced := func() {
		if pending--; pending > 0 {
			return
		}
		h.syncing = false
		n.land(arrivals, stored)
		if len(h.arrivals)+len(h.unsaved) > 0 {
			n.saveSoon()
		}
	}
	n.config.KV.Sync(synced)
	n.config.Blobs.Sync(func(err error) {
		stored = err == nil
		synced()
	})
}

func (n *Node) land(arrivals []*arrival, stored bool) {
	completed := false
	for _, a := range arrivals {
		p := a.patch
		if p.arriving.has(a.index) {
			p.arriving = p.arriving.without(a.index)
			p.held.add(a.index, a.index+1)
			if !stored || p.built {
				n.discard(p, spans{{a.index, a.index + 1}})
			}
		}
		completed = completed || p.held.count() == p.count
		a.done(p.built || p.held.has(a.index) && stored)
	}
	n.postStock(true)
	n.scrubSoon()
	n.hold.news.Within(piecesGap)
	if completed {
		n.changed(n.self)
		n.onPieces()
	}
}

// read returns a piece in its wire form. One that proves damaged is forgotten.
func (n *Node) read(p *patch, index int) (encoded []byte, ok bool) {
	if !p.held.has(index) {
		return nil, false
	}
	if n.self == n.ground {
		piece, ok := n.config.Patches.Piece(p.id, index)
		if !ok {
			p.held = nil
			n.loop.Post(func() { n.onMissing(p.id) })
			return nil, false
		}
		return piece.Encode(), true
	}
	if encoded, ok = n.config.Blobs.Get(p.blobKey(index)); !ok {
		n.loop.Log().Warn("a stored piece is damaged", "patch", p.short, "index", index)
		n.discard(p, spans{{index, index + 1}})
		n.postStock(false)
		n.siblings.askForOffers()
	}
	return encoded, ok
}

// discard deletes held pieces, with any claims on them.
func (n *Node) discard(p *patch, pieces spans) {
	for _, r := range pieces {
		for index := r.lo; index < r.hi; index++ {
			n.config.Blobs.Delete(p.blobKey(index))
		}
	}
	n.hold.used -= p.space(pieces)
	p.held = p.held.minus(pieces)
	if len(p.claims) > 0 {
		for k := range p.claims {
			p.claims[k].pieces = p.claims[k].pieces.minus(pieces)
		}
		n.claimsChanged(p)
	}
	n.tidy(p)
}
