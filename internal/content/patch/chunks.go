package patch

import (
	"cmp"
	"io"
	"sync"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/release"
)

// chunkBlob reads chunks as one blob. It is quick for reads that go forward.
type chunkBlob struct {
	source release.Source
	chunks []release.Chunk
	size   int64

	index  int   // the chunk last sought
	start  int64 // its offset
	loaded []byte
	err    error // the first failure of the source
}

func (c *chunkBlob) Size() int64 { return c.size }

func (c *chunkBlob) ReadAt(p []byte, at int64) (read int, err error) {
	if at < c.start {
		c.index, c.start, c.loaded = 0, 0, c.loaded[:0]
	}
	for read < len(p) && c.err == nil {
		if at >= c.size {
			return read, io.EOF
		}
		for ; c.start+int64(c.chunks[c.index].Size) <= at; c.index++ {
			c.start, c.loaded = c.start+int64(c.chunks[c.index].Size), c.loaded[:0]
		}
		chunk := c.chunks[c.index]
		n := int(chunk.Size)
		if at == c.start && n <= len(p)-read && len(c.loaded) == 0 {
			var got []byte
			got, c.err = c.source.Append(p[read:read:read+n], chunk)
			if len(got) > 0 && &got[0] != &p[read] {
				copy(p[read:], got)
			}
		} else {
			if len(c.loaded) == 0 {
				c.loaded, c.err = c.source.Append(c.loaded, chunk)
			}
			n = copy(p[read:], c.loaded[min(int(at-c.start), len(c.loaded)):])
		}
		if c.err == nil {
			read, at = read+n, at+int64(n)
		}
	}
	return read, c.err
}

// cut finds a part's chunks.
func (n *node) cut() (err error) {
	n.chunks, err = split(n.blob, release.Discard)
	return err
}

// A batch is what a chunker gathers before other cores hash and store that.
type batch [1<<20 + release.MaxChunk]byte

var batches = sync.Pool{New: func() any { return new(batch) }}

// chunker cuts what is written to it into chunks for a sink. Only cutting has to go in order, and it is a quarter of the work.
type chunker struct {
	sink   release.Sink
	batch  *batch
	filled int
	stored *ordered.Queue[[]release.Chunk]
	chunks []release.Chunk
}

// chunked gives a sink the chunks of what write writes.
func chunked(sink release.Sink, write func(io.Writer) error) (chunks []release.Chunk, err error) {
	c := &chunker{sink: sink, batch: batches.Get().(*batch)}
	c.stored = ordered.New(min(workers(), 3), func(more []release.Chunk) error {
		c.chunks = append(c.chunks, more...)
		return nil
	})
	var last []release.Chunk
	err = offheap.Guard(func() error { return write(c) })
	if err == nil {
		last, err = release.Split(c.batch[:c.filled], sink)
	}
	batches.Put(c.batch)
	err = cmp.Or(c.stored.Wait(), err)
	return append(c.chunks, last...), err
}

func (c *chunker) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := copy(c.batch[c.filled:], rest)
		rest, c.filled = rest[n:], c.filled+n
		if c.filled == len(c.batch) {
			if err := c.handOver(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

// handOver cuts a full batch, and begins the next with what is left.
func (c *chunker) handOver() error {
	full, rest := c.batch, c.batch[:]
	var pieces [][]byte
	for len(rest) >= release.MaxChunk {
		n := release.Cut(rest)
		pieces, rest = append(pieces, rest[:n]), rest[n:]
	}
	c.batch = batches.Get().(*batch)
	c.filled = copy(c.batch[:], rest)
	return c.stored.Go(func() ([]release.Chunk, error) {
		defer batches.Put(full)
		chunks := make([]release.Chunk, len(pieces))
		for i, data := range pieces {
			chunks[i] = release.ChunkOf(data)
			if err := c.sink.Put(chunks[i], data); err != nil {
				return nil, err
			}
		}
		return chunks, nil
	})
}

// split gives a blob's chunks to a sink.
func split(data scratch.Blob, sink release.Sink) ([]release.Chunk, error) {
	return chunked(sink, func(w io.Writer) error { return scratch.Copy(w, data) })
}
