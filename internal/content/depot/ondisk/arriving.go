package ondisk

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/lend"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/message"
)

var errLostPiece = errors.New("a piece of the patch is missing")

// A piece that has yet to arrive is looked for this often, and for this long.
const (
	pieceGap      = 20 * time.Millisecond
	piecePatience = time.Minute
)

// mostFound pieces are most of a unit. It has no memory of its own until they are all here.
const mostFound = 48

// piecesOf is as many as a patch can have.
func piecesOf(patch message.Patch) int {
	if patch.More {
		return message.PieceCount(message.MaxPatchSize)
	}
	return message.PieceCount(patch.Size)
}

// pieceStream reads a patch from its pieces.
type pieceStream struct {
	ctx  context.Context
	read depot.PieceReader
	// patience is how long it waits for a piece.
	patience    time.Duration
	next, count int
	rest        []byte
	// size counts the bytes before next.
	size int64
	// seen is the first piece that await has not found.
	seen int
	// found has those from next on that await has read, as far as mostFound.
	found [][]byte
	lost  atomic.Bool
	// arrived is when it last had to wait.
	arrived time.Time
	// loan is nil unless machines may decode for it.
	loan *lend.Loan
}

func (p *pieceStream) rewind() {
	p.next, p.rest, p.size, p.found = 0, nil, 0, nil
	p.lost.Store(false)
	if p.loan != nil {
		p.loan.Begin()
	}
}

func (p *pieceStream) Read(buf []byte) (int, error) {
	if len(p.rest) == 0 {
		if p.next == p.count {
			return 0, io.EOF
		}
		data, err := p.take()
		if err != nil {
			return 0, err
		} else if len(data) == 0 {
			return 0, io.EOF
		}
		p.rest, p.next, p.size = data, p.next+1, p.size+int64(len(data))
	}
	n := copy(buf, p.rest)
	p.rest = p.rest[n:]
	return n, nil
}

func (p *pieceStream) take() ([]byte, error) {
	if len(p.found) == 0 {
		return p.piece(p.next)
	}
	data := p.found[0]
	p.found[0], p.found = nil, p.found[1:]
	return data, nil
}

func (p *pieceStream) piece(index int) ([]byte, error) {
	data, ok := p.read(index)
	if !ok && p.patience > 0 {
		urgency.Of(p.ctx).Idle(func() {
			for began := time.Now(); !ok && time.Since(began) < p.patience && wait.For(p.ctx, pieceGap); {
				data, ok = p.read(index)
			}
		})
		p.arrived = time.Now()
	}
	if !ok {
		p.lost.Store(true)
		return nil, errLostPiece
	}
	return data, nil
}

// await is a patch.ApplyOptions.Await.
func (p *pieceStream) await(size int) error {
	if p.patience == 0 || size <= len(p.rest) {
		return nil
	}
	end := min(p.count, p.next+message.PieceCount(int64(size-len(p.rest))))
	for p.seen = max(p.seen, p.next); p.seen < end; p.seen++ {
		data, err := p.piece(p.seen)
		if err != nil {
			return err
		}
		if p.seen == p.next+len(p.found) && len(p.found) < mostFound {
			p.found = append(p.found, data)
		}
	}
	return nil
}
