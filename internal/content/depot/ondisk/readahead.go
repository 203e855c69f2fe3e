package ondisk

import (
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

const (
	// Pieces that are asked for in order, within aheadGap of each other, are read aheadPieces ahead.
	aheadGap, aheadPieces = 20 * time.Millisecond, 6
	// mostAhead bounds the pieces that wait to be asked for.
	mostAhead = 8 * aheadPieces
)

// readAhead reads and hashes a fast link's next pieces off the loop. Only the loop uses its fields.
type readAhead struct {
	next    pieceName
	asked   time.Time
	waiting map[pieceName]chan readPiece
}

type pieceName struct {
	patch digest.Sum
	index int
}

type readPiece struct {
	message.Piece
	ok     bool
	buffer *[message.PieceSize]byte
}

var pieceBuffers = sync.Pool{New: func() any { return new([message.PieceSize]byte) }}

func (p *patches) read(name pieceName) (r readPiece) {
	r.buffer, _ = pieceBuffers.Get().(*[message.PieceSize]byte)
	r.Piece, r.ok = p.pieceInto(r.buffer[:], name.patch, name.index)
	return r
}

// EncodePiece is Piece in its wire form, in a buffer if that has room. Call it on the loop.
func (g *Ground) EncodePiece(buffer []byte, patch digest.Sum, index int) ([]byte, bool) {
	a, name := &g.ahead, pieceName{patch, index}
	var r readPiece
	early, expected := a.waiting[name]
	delete(a.waiting, name)
	if expected {
		r = <-early
	}
	// A patch that was damaged then may have been made again since.
	if !r.ok {
		r = g.patches.read(name)
	}
	defer pieceBuffers.Put(r.buffer)
	if !r.ok {
		return nil, false
	}
	if (expected || name == a.next) && time.Since(a.asked) < aheadGap {
		a.start(g.patches, name, message.PieceCount(r.Size))
	}
	a.next, a.asked = pieceName{patch, index + 1}, time.Now()
	return r.Append(buffer[:0]), true
}

func (a *readAhead) start(from *patches, after pieceName, count int) {
	if len(a.waiting) == 0 || len(a.waiting) > mostAhead {
		a.waiting = map[pieceName]chan readPiece{}
	}
	for index := after.index + 1; index < min(after.index+1+aheadPieces, count); index++ {
		if name := (pieceName{after.patch, index}); a.waiting[name] == nil {
			done := make(chan readPiece, 1)
			a.waiting[name] = done
			go func() { done <- from.read(name) }()
		}
	}
}
