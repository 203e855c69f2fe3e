// Package gunzip inflates one gzip stream on several cores.
//
// Each piece of the input is decoded from the first place in it where a block seems to begin, with symbols
// that stand for the bytes before that. Such a guess is used only if the decoder that has read all before it comes
// to a block at that very bit, and otherwise that decoder reads on. So a wrong guess costs only time.
//
// A reader takes about 100 MB. It reads matches that reach back before their member, and does not check a
// header's own checksum, so it is no judge of whether other programs can read a stream.
package gunzip

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"sync"
)

const (
	pieceSize = 512 << 10
	// overlap is how much of the next piece each has too. That is more than the longest header.
	overlap = 68 << 10
	// searched is how far into a piece a block is looked for. Most compressors' are far shorter, and stored data has none.
	searched  = 96 << 10
	mostCores = 6
)

// piece is a part of the input. Its guess is set, or left nil, before guessed is closed.
type piece struct {
	data []byte
	// limit is the bit at which the next begins, or the stream ends.
	limit int
	// ended is io.EOF for the last, or why the rest cannot be read.
	ended   error
	guess   *decoder
	began   int
	guessed chan struct{}
}

// Reader is a stream's inflated bytes.
type Reader struct {
	cancel  context.CancelFunc
	running sync.WaitGroup
	// err is set before ready is closed.
	ready chan *output
	err   error

	current *output
	given   int
	// sum and size are those of the member so far, and checked counts the current output's trailers that have passed.
	sum, size uint32
	checked   int
}

// NewReader begins to read a stream. The caller must Close the reader.
func NewReader(stream io.Reader) *Reader {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Reader{cancel: cancel, ready: make(chan *output, 4)}
	pieces := make(chan *piece, min(mostCores, runtime.GOMAXPROCS(0)))
	r.running.Go(func() { r.split(ctx, stream, pieces) })
	r.running.Go(func() {
		defer close(r.ready)
		r.err = guarded(func() error { return r.join(ctx, pieces) })
	})
	return r
}

// guarded keeps anyone's bytes from ending the process, on a goroutine where no caller could.
func guarded(work func() error) (err error) {
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("gzip: %v", fault)
		}
	}()
	return work()
}

func (r *Reader) split(ctx context.Context, stream io.Reader, pieces chan<- *piece) {
	defer close(pieces)
	var carried []byte
	for {
		p := &piece{data: make([]byte, pieceSize+2*overlap), limit: 8 * pieceSize, guessed: make(chan struct{})}
		filled := copy(p.data, carried)
		for filled < pieceSize+overlap && p.ended == nil {
			n, err := stream.Read(p.data[filled : pieceSize+overlap])
			filled, p.ended = filled+n, err
		}
		if p.ended != nil {
			p.limit = 8 * filled
		}
		if carried == nil {
			close(p.guessed)
		} else {
			r.running.Go(p.makeGuess)
		}
		select {
		case pieces <- p:
		case <-ctx.Done():
			return
		}
		if p.ended != nil {
			return
		}
		carried = p.data[pieceSize : pieceSize+overlap]
	}
}

func (p *piece) makeGuess() {
	defer close(p.guessed)
	d := &decoder{in: p.data, out: newOutput()}
	_ = guarded(func() error { // with no guess, join meets the fault itself, if it is real
		began, found := d.seek(min(8*searched, p.limit))
		if found {
			d.run(p.limit)
			p.guess, p.began = d, began
		} else {
			outputs.Put(d.out)
		}
		return nil
	})
}

// join follows the stream from its start. It returns io.EOF after a whole one.
func (r *Reader) join(ctx context.Context, pieces <-chan *piece) error {
	var window [windowSize]byte
	d := &decoder{out: newOutput()}
	emit := func() {
		d.out.follow(&window)
		r.running.Go(d.out.resolve)
		select {
		case r.ready <- d.out:
			d.out = newOutput()
		case <-ctx.Done():
			d.out, d.err = newOutput(), ctx.Err()
		}
	}
	runTo := func(limit int) {
		for d.run(limit); d.out.isFull() && d.err == nil; d.run(limit) {
			emit()
		}
	}
	for p := range pieces {
		d.in = p.data
		<-p.guessed
		if p.guess != nil {
			runTo(p.began)
			unused := p.guess.out
			if d.err == nil && d.stage == atBlock && d.at == p.began {
				emit()
				unused, d = d.out, p.guess
			}
			outputs.Put(unused)
		}
		runTo(p.limit)
		emit()
		isCutShort := d.stage != atMember || d.at != p.limit || p.limit == 0
		switch {
		case errors.Is(p.ended, io.EOF) && d.err == nil && isCutShort:
			return io.ErrUnexpectedEOF
		case errors.Is(p.ended, io.EOF):
			return cmp.Or(d.err, io.EOF)
		case p.ended != nil || d.err != nil:
			return cmp.Or(p.ended, d.err)
		}
		d.at -= p.limit
	}
	return ctx.Err()
}

func (r *Reader) Read(p []byte) (int, error) {
	for {
		if r.current == nil {
			next, more := <-r.ready
			if !more {
				return 0, r.err
			}
			<-next.resolved
			r.current, r.given, r.checked = next, 0, 0
		}
		end, trailers := len(r.current.plain), r.current.trailers[r.checked:]
		if len(trailers) > 0 {
			end = trailers[0].end
		}
		switch {
		case r.given < end:
			n := copy(p, r.current.plain[r.given:end])
			r.given, r.sum, r.size = r.given+n, crc32.Update(r.sum, crc32.IEEETable, p[:n]), r.size+uint32(n)
			return n, nil
		case len(trailers) == 0:
			outputs.Put(r.current)
			r.current = nil
		case trailers[0].sum != r.sum || trailers[0].size != r.size:
			return 0, gzip.ErrChecksum
		default:
			r.sum, r.size, r.checked = 0, 0, r.checked+1
		}
	}
}

// Close returns once nothing reads the stream.
func (r *Reader) Close() error {
	r.cancel()
	r.running.Wait()
	return nil
}
