package patch

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/urgency"
)

// forest is the releases of one job, and where their bytes are.
type forest struct {
	ctx     context.Context
	version version.Number
	roots   []*node // the target, then the bases
	source  release.Source
	store   *scratch.Store
	tempDir string
	memory  *Budget
	// failure is nil in Make, which reads an archive too often to do so in place. See fail.
	failure *atomic.Pointer[error]
	// solid has the target's zips opened as container.Solid.
	solid bool
}

// yielding is a source whose readers pause for urgent work. That covers the stages which only stream, such as inflating.
type yielding struct {
	ctx context.Context
	release.Source
}

func (s yielding) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	urgency.Of(s.ctx).Yield(s.ctx)
	return s.Source.Append(buf, chunk)
}

// each visits items in parallel.
func each[T any](ctx context.Context, items []T, visit func(T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	next := 0
	for range min(workers(), len(items)) {
		group.Go(func() error {
			for urgency.Yield(ctx) == nil {
				mu.Lock()
				i := next
				next++
				mu.Unlock()
				if i >= len(items) {
					return nil
				}
				if err := offheap.Guard(func() error { return visit(items[i]) }); err != nil {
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
	format := container.Sniff(f.version, n.name, head)
	if format != container.ELF {
		return format, nil
	}
	found, err := container.Compressed(f.version, data)
	if !found && err == nil {
		format = container.Embedded
		found, err = container.Embeds(f.version, n.name, data)
	}
	if chunked, ok := data.(*chunkBlob); ok {
		err = errors.Join(err, chunked.err)
	}
	if !found || err != nil {
		return container.None, err
	}
	return format, nil
}

// open takes a node apart, if it is a container. It fills in the parts that a plan has mentioned.
func (f *forest) open(n *node, recipes bool) error {
	format, err := f.sniff(n)
	if format == container.None {
		return err
	} else if format == container.Zip && f.solid && n.inTarget() {
		format = container.Solid
	}
	data := f.blobOf(extent{node: n})
	if n.isFile() && format == container.Tar && f.failure != nil && n.size >= inPlaceFrom {
		data = f.readInPlace(n)
	} else if n.isFile() && format != container.Gzip {
		// Its parts will be read at random and in parallel.
		if data, err = f.keep(data); err != nil {
			return err
		}
	}
	members := memberRoom{forest: f}
	defer members.giveBack()
	parts, err := container.Opener{Version: f.version, Store: f.store, Limit: n.size * n.expansion, NoRecipes: !recipes, Room: members.take}.Open(format, data)
	if isUnsuitable(err) {
		n.why = container.Reason(err)
		return nil
	} else if err != nil {
		return err
	}
	expansion := n.expansion
	if format.HasRecipe() {
		text := parts[container.TextPart].Data
		if format == container.Recoded {
			text = parts[container.TextPart].Trace.Text
		}
		expansion = min(expansion, n.size*expansion/max(text.Size(), 1))
	}
	n.format, n.parts = format, make([]*node, len(parts))
	for i, p := range parts {
		part := n.mentioned[i]
		if part == nil && f.failure != nil {
			continue // Apply has no use for it
		} else if part == nil {
			part = n.newPart(i)
		}
		part.name, part.blob, part.size, part.deflated, part.expansion = p.Name, p.Data, p.Data.Size(), p.Deflated, expansion
		n.parts[i], part.trace = part, p.Trace
	}
	return nil
}
