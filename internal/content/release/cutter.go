package release

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
)

// workers is how many goroutines share one release's work.
func workers() int { return min(8, runtime.GOMAXPROCS(0)) }

// origin is where a chunk lies, as it is, on disk. It has no path if nowhere.
type origin struct {
	path   string
	offset int64
}

type putFunc func(chunk Chunk, data []byte, at origin) error

// slab carries a run of cut chunks from a reader to a hasher.
type slab struct {
	data [4 * MaxChunk]byte
	cuts []cut
}

type cut struct {
	chunk *Chunk
	data  []byte
	at    origin
}

var slabs = sync.Pool{New: func() any { return new(slab) }}

// hashers name chunks and pass them on. Their short queue bounds memory.
type hashers struct {
	queue   chan *slab
	running sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

// startHashers also returns a context that ends when put fails.
func startHashers(ctx context.Context, put putFunc) (*hashers, context.Context) {
	h := &hashers{queue: make(chan *slab, workers())}
	h.ctx, h.cancel = context.WithCancelCause(ctx)
	for range workers() {
		h.running.Go(func() {
			for slab := range h.queue {
				for _, cut := range slab.cuts {
					if h.ctx.Err() != nil {
						break
					}
					*cut.chunk = ChunkOf(cut.data)
					if err := put(*cut.chunk, cut.data, cut.at); err != nil {
						h.cancel(err)
					}
				}
				slab.cuts = slab.cuts[:0]
				slabs.Put(slab)
			}
		})
	}
	return h, h.ctx
}

// finish waits for the hashers, and returns the first error of theirs or the reader's.
func (h *hashers) finish(readErr error) error {
	if readErr != nil {
		h.cancel(readErr)
	}
	close(h.queue)
	h.running.Wait()
	defer h.cancel(nil)
	return context.Cause(h.ctx)
}

// cutter divides one goroutine's files into chunks, packing small ones together.
type cutter struct {
	hashers *hashers
	slab    *slab
	used    int
	// stop, if set, is told the offset at which each chunk ends, and may end the file there.
	stop func(end int64) bool
}

func (c *cutter) cut(ctx context.Context, file *node, reader io.Reader, at origin) error {
	var carried []byte
	for ended := false; !ended; {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if c.slab == nil || len(c.slab.data)-c.used < MaxChunk {
			next := slabs.Get().(*slab)
			carried = next.data[:copy(next.data[:], carried)]
			c.flush()
			c.slab = next
		}
		n, err := fill(reader, c.slab.data[c.used+len(carried):])
		ended = errors.Is(err, io.EOF)
		if err != nil && !ended {
			return err
		}
		data := c.slab.data[c.used:][:len(carried)+n]
		for len(data) >= MaxChunk || ended && len(data) > 0 {
			size, chunk := Cut(data), new(Chunk)
			file.chunks = append(file.chunks, chunk)
			c.slab.cuts = append(c.slab.cuts, cut{chunk, data[:size], at})
			data, c.used, at.offset = data[size:], c.used+size, at.offset+int64(size)
			if c.stop != nil && c.stop(at.offset) {
				return nil
			}
		}
		carried = data
	}
	return nil
}

func (c *cutter) flush() {
	if c.slab != nil {
		c.hashers.queue <- c.slab
	}
	c.slab, c.used = nil, 0
}

// SplitStream is Split for a file of any size.
func SplitStream(ctx context.Context, stream io.Reader, sink Sink) ([]Chunk, error) {
	hashers, ctx := startHashers(ctx, func(chunk Chunk, data []byte, _ origin) error { return sink.Put(chunk, data) })
	file, cutter := &node{}, cutter{hashers: hashers}
	err := cutter.cut(ctx, file, stream, origin{})
	cutter.flush()
	if err := hashers.finish(err); err != nil {
		return nil, err
	}
	return file.values(), nil
}

// fill is io.ReadFull, except that the end of a file stays distinct from a
// decompressor's io.ErrUnexpectedEOF.
func fill(reader io.Reader, buf []byte) (filled int, err error) {
	for filled < len(buf) && err == nil {
		var n int
		n, err = reader.Read(buf[filled:])
		filled += n
	}
	return filled, err
}
