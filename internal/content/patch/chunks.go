package patch

import (
	"bytes"
	"io"
	"slices"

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

// chunker cuts what is written to it into chunks for a sink.
type chunker struct {
	sink    release.Sink
	pending bytes.Buffer
	chunks  []release.Chunk
}

func (c *chunker) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, release.MaxChunk) {
		c.pending.Write(piece)
		if err := c.drain(release.MaxChunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// drain cuts for as long as least bytes are pending.
func (c *chunker) drain(least int) error {
	for c.pending.Len() >= least {
		data := c.pending.Next(release.Cut(c.pending.Bytes()))
		chunk := release.ChunkOf(data)
		if err := c.sink.Put(chunk, data); err != nil {
			return err
		}
		c.chunks = append(c.chunks, chunk)
	}
	return nil
}

func (c *chunker) finish() ([]release.Chunk, error) {
	err := c.drain(1)
	return c.chunks, err
}

// split gives a blob's chunks to a sink.
func split(data scratch.Blob, sink release.Sink) ([]release.Chunk, error) {
	c := chunker{sink: sink}
	if err := scratch.Copy(&c, data); err != nil {
		return nil, err
	}
	return c.finish()
}
