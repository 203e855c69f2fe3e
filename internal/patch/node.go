package patch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/digest"
	"lodestar/internal/patch/container"
	"lodestar/internal/patch/scratch"
	"lodestar/internal/release"
)

// A node is a release, a file in it, or a part of a container.
type node struct {
	parent *node
	index  int // among its parent's parts; for a release, 0 is the target and 1 the first base
	name   string
	// parts has gaps in a release until they are filled: see part.
	parts []*node
	files *fileList // of a release

	size int64
	// A file's bytes are chunks in the store. A part's are in blob, and are cut into chunks only on demand.
	chunks []release.Chunk
	blob   scratch.Blob
	// expansion is how much larger than it the text inflated from it may be.
	expansion int64

	identity digest.Sum // of its chunks; only Make needs it
	// mentioned holds the parts of a base's node that a plan names, until it is opened.
	mentioned map[int]*node

	// How a node of the target is built.
	same *node
	runs []run
	// level is above that of every node that this one is built from.
	level  int
	method method

	// The small fields are together, since there may be millions of nodes.
	depth     uint8            // 0 for a release, 1 for a file
	format    container.Format // of an opened node
	deflated  bool
	needsCuts bool // the plan names some of its chunks
	counted   bool // among the plan's steps
	planned   bool // the plan is done with this node of the target, so others may name it
}

type method uint8

const (
	copied    method = iota // it is the same as another node
	spliced                 // it is its runs, end to end
	assembled               // it is a container of its parts
)

// A run is some of a node's bytes, from chunk boundary to chunk boundary.
type run struct {
	// from's chunks first to first+count are copied, or are what a fresh run resembles. A count of 0 means all.
	from         *node
	first, count int

	fresh bool
	// growth is a fresh run's size less that of what it resembles.
	growth int64
	unit   int
	// own is the run itself, as a range of its node. Only Make knows it beforehand.
	own extent
	// What Apply made of a fresh run: chunks for a file, or a blob for a part.
	chunks []release.Chunk
	blob   scratch.Blob
}

// extent is some of a node's chunks. A count of 0 means all its bytes.
type extent struct {
	node         *node
	first, count int
}

func (r *run) source() extent { return extent{r.from, r.first, r.count} }

func (e extent) chunks() []release.Chunk {
	if e.count == 0 {
		return e.node.chunks
	}
	return e.node.chunks[e.first : e.first+e.count]
}

func sizeOf(chunks []release.Chunk) int64 { return release.Entry{Chunks: chunks}.Size() }

func (e extent) size() int64 {
	switch {
	case e.node == nil:
		return 0
	case e.count == 0:
		return e.node.size
	}
	return sizeOf(e.chunks())
}

func (n *node) isFile() bool { return n.depth == 1 }

func (n *node) root() *node {
	for n.parent != nil {
		n = n.parent
	}
	return n
}

func (n *node) inTarget() bool { return n.root().index == 0 }

func (n *node) newPart(index int) *node { return &node{parent: n, index: index, depth: n.depth + 1} }

// fileList is the regular files among a release's entries.
type fileList struct {
	entries []release.Entry
	places  []int32
}

func (l *fileList) entry(i int) *release.Entry { return &l.entries[l.places[i]] }

func newRoot(index int, entries []release.Entry) *node {
	files := &fileList{entries: entries}
	for i := range entries {
		if entries[i].Kind == release.File {
			files.places = append(files.places, int32(i))
		}
	}
	return &node{index: index, files: files, parts: make([]*node, len(files.places))}
}

// part makes a file's node when it is first needed. Apply needs none for the files that did not change.
func (n *node) part(i int) *node {
	if n.parts[i] == nil {
		file, entry := n.newPart(i), n.files.entry(i)
		file.name, file.chunks, file.size, file.expansion = entry.Path, entry.Chunks, entry.Size(), maxExpansion
		n.parts[i] = file
	}
	return n.parts[i]
}

// filled makes the nodes of all a release's files.
func (n *node) filled() *node {
	for i := range n.parts {
		n.part(i)
	}
	return n
}

// forest is the releases of one job, and where their bytes are.
type forest struct {
	ctx    context.Context
	roots  []*node // the target, then the bases
	source release.Source
	store  *scratch.Store
}

// each visits items in parallel.
func each[T any](ctx context.Context, items []T, visit func(T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	next := 0
	for range min(workers(), len(items)) {
		group.Go(func() error {
			for ctx.Err() == nil {
				mu.Lock()
				i := next
				next++
				mu.Unlock()
				if i >= len(items) {
					return nil
				}
				if err := visit(items[i]); err != nil {
					return err
				}
			}
			return context.Cause(ctx)
		})
	}
	return group.Wait()
}

// blobOf gives access to an extent's bytes. That of a file is for one goroutine only.
func (f *forest) blobOf(e extent) scratch.Blob {
	switch {
	case e.node.blob == nil:
		return &chunkBlob{source: f.source, chunks: e.chunks(), size: e.size()}
	case e.count == 0:
		return e.node.blob
	}
	return io.NewSectionReader(e.node.blob, sizeOf(e.node.chunks[:e.first]), e.size())
}

// read fills out from the start of an extent.
func (f *forest) read(out []byte, e extent) error {
	_, err := io.ReadFull(scratch.Reader(f.blobOf(e)), out)
	return err
}

// keep copies a blob to scratch space.
func (f *forest) keep(data scratch.Blob) (scratch.Blob, error) {
	w := f.store.NewWriter()
	if err := scratch.Copy(w, data); err != nil {
		return nil, err
	}
	return w.Blob()
}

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
			if got, c.err = c.source.Append(p[read:read:read+n], chunk); len(got) > 0 && &got[0] != &p[read] {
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

// sniff returns a node's format, if it is worth opening.
func (f *forest) sniff(n *node) (container.Format, error) {
	const leastContainer = 32
	if n.size < leastContainer || n.depth >= maxDepth {
		return container.None, nil
	}
	if n.deflated {
		return container.Deflate, nil
	}
	data := f.blobOf(extent{node: n})
	head := make([]byte, min(n.size, container.SniffSize))
	if _, err := io.ReadFull(scratch.Reader(data), head); err != nil {
		return container.None, err
	}
	format := container.Sniff(n.name, head)
	if format == container.ELF {
		if compressed, err := container.Compressed(data); !compressed {
			if chunked, ok := data.(*chunkBlob); ok {
				err = errors.Join(err, chunked.err)
			}
			return container.None, err
		}
	}
	return format, nil
}

// open takes a node apart, if it is a container. It fills in the parts that a plan has mentioned.
func (f *forest) open(n *node, recipes bool) error {
	format, err := f.sniff(n)
	if format == container.None {
		return err
	}
	data := f.blobOf(extent{node: n})
	if n.isFile() && format != container.Gzip {
		// Its parts will be read at random and in parallel.
		if data, err = f.keep(data); err != nil {
			return err
		}
	}
	parts, err := container.Opener{Store: f.store, Limit: n.size * n.expansion, NoRecipes: !recipes}.Open(format, data)
	if errors.Is(err, container.ErrUnsuitable) && !errors.Is(err, release.ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	expansion := n.expansion
	if format.HasRecipe() {
		expansion = min(expansion, n.size*expansion/max(parts[container.TextPart].Data.Size(), 1))
	}
	n.format, n.parts = format, make([]*node, len(parts))
	for i, p := range parts {
		part := n.mentioned[i]
		if part == nil {
			part = n.newPart(i)
		}
		part.name, part.blob, part.size, part.deflated, part.expansion = p.Name, p.Data, p.Data.Size(), p.Deflated, expansion
		n.parts[i] = part
	}
	return nil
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
