package patch

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/mix"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/urgency"
)

// ApplyOptions are Apply's settings. The zero value is ready.
type ApplyOptions struct {
	// MaxSize refuses a target that is larger. Zero means release.MaxSize.
	MaxSize int64
	// TempDir holds what is inflated. "" means the system's.
	TempDir string
	// Memory is for the units being decoded, and may be shared with other calls. Nil means ApplyMemory.
	Memory *Budget
	// Await, if set, returns once the patch's reader has some more bytes at hand. It is for a
	// patch that is still arriving, whose units must not take memory and then wait for a link.
	Await func(size int) error
	// Delegate, if set, may have other computers decode. A failure may then be theirs.
	Delegate Delegate
	// Decoded, if set, is told from time to time how long a start of the patch has been decoded. sunk says that
	// all of it has gone to the sink, as an archive's members do only at the end.
	Decoded func(bytes int64, sunk bool)
}

// Apply reads a patch and returns its target. held must include every release
// that the patch's Header names, and source must serve their chunks. The
// target's other chunks go to sink, even if Apply fails later.
//
// The patch may be hostile. The result matches Header.Target, which guards
// against accidents only: a caller that knows the whole id must compare it.
func Apply(ctx context.Context, patch io.Reader, held []*release.Manifest, source release.Source, sink release.Sink, o ApplyOptions) (*release.Manifest, error) {
	return offheap.Guarding(func() (*release.Manifest, error) { return applyPatch(ctx, patch, held, source, sink, o) })
}

func applyPatch(ctx context.Context, patch io.Reader, held []*release.Manifest, source release.Source, sink release.Sink, o ApplyOptions) (*release.Manifest, error) {
	progress := &progress{patch: patch, tell: o.Decoded}
	r := bufio.NewReader(progress)
	header, err := ReadHeader(r)
	if err != nil {
		return nil, err
	}
	limit := min(cmp.Or(o.MaxSize, release.MaxSize), release.MaxSize)
	a := &applier{forest: forest{ctx: ctx, version: header.Version, roots: []*node{nil}, source: yielding{ctx, source}, tempDir: o.TempDir}, sink: sink, await: o.Await, limit: limit}
	a.delegated, a.bases, a.progress = o.Delegate, header.Bases, progress
	a.failure = new(atomic.Pointer[error])
	a.memory = cmp.Or(o.Memory, NewBudget(ApplyMemory))
	var first *release.Manifest
	space := limit
	for _, id := range header.Bases {
		i := slices.IndexFunc(held, func(m *release.Manifest) bool { return m.ID().Short() == id })
		if i < 0 {
			return nil, fmt.Errorf("%w: it needs release %s", ErrBase, id)
		}
		first, space = cmp.Or(first, held[i]), space+held[i].Size()
		a.roots = append(a.roots, newRoot(len(a.roots), held[i].Entries()))
	}
	entries, err := a.readListing(r, first, max(limit, 16<<20))
	if err != nil {
		return nil, err
	}
	a.roots[0] = newRoot(0, entries)
	a.innerLimit = min(space*maxExpansion*maxDepth+1<<20, maxScratch)
	a.store = scratch.New(o.TempDir, a.innerLimit)
	err = errors.Join(a.apply(r), a.store.Close())
	if cause := a.failure.Load(); cause != nil {
		err = *cause
	}
	if errors.Is(err, scratch.ErrFull) || isUnsuitable(err) {
		return nil, malformed("%w", err)
	} else if err != nil {
		return nil, err
	}

	for i, file := range a.roots[0].parts {
		if entry := a.roots[0].files.entry(i); file != nil {
			entry.Chunks = file.chunks
		} else if err := a.grow(entry.Size()); err != nil {
			return nil, err
		}
	}
	target, err := release.New(entries)
	if err != nil {
		return nil, malformed("%w", err)
	} else if target.ID().Short() != header.Target {
		return nil, malformed("it yields release %s, not %s", target.ID().Short(), header.Target)
	}
	return target, nil
}

type applier struct {
	forest
	sink     release.Sink
	await    func(size int) error
	progress *progress
	// delegated is nil if all is decoded here. bases are the ids of the roots after the first.
	delegated Delegate
	bases     []digest.Short
	// size counts the bytes of the target's files so far, and innerSize those of their parts.
	size, innerSize   atomic.Int64
	limit, innerLimit int64
}

func (a *applier) grow(n int64) error {
	if a.size.Add(n) > a.limit {
		return malformed("its target is past the limit of %d bytes", a.limit)
	}
	return nil
}

// Put implements release.Sink for the target's new chunks.
func (a *applier) Put(chunk release.Chunk, data []byte) error {
	if err := cmp.Or(a.grow(int64(chunk.Size)), urgency.Yield(a.ctx)); err != nil {
		return err
	}
	return a.sink.Put(chunk, data)
}

func (a *applier) apply(r *bufio.Reader) error {
	plan, err := readSection(r, maxPlan)
	if err != nil {
		return err
	}
	var arena offheap.Arena
	units, err := a.codePlan(mix.NewDecoder(&arena, planTableBits, plan))
	arena.Free()
	if err != nil {
		return err
	}
	if err := a.openBases(); err != nil {
		return err
	}
	if err := a.decodeUnits(r, units); err != nil {
		return err
	}
	if _, err := r.ReadByte(); err == nil {
		return malformed("it goes on after its end")
	} else if err != io.EOF {
		return err
	}
	return a.buildAll()
}

// openBases opens the containers whose parts the plan names, a depth at a time.
func (a *applier) openBases() error {
	var nodes []*node
	for _, root := range a.roots[1:] {
		nodes = append(nodes, root.parts...)
	}
	for len(nodes) > 0 {
		nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n == nil || n.mentioned == nil && (n.isFile() || !n.needsCuts) })
		if err := each(a.ctx, nodes, a.prepare); err != nil {
			return err
		}
		var deeper []*node
		for _, n := range nodes {
			deeper = slices.AppendSeq(deeper, maps.Values(n.mentioned))
			n.parts = nil
		}
		nodes = deeper
	}
	return nil
}

func (a *applier) prepare(n *node) error {
	if n.needsCuts && !n.isFile() {
		if err := n.cut(); err != nil {
			return err
		}
	}
	if n.mentioned == nil {
		return nil
	}
	if err := a.open(n, n.mentioned[container.RecipePart] != nil); err != nil {
		return err
	}
	for index := range n.mentioned {
		if index >= len(n.parts) {
			return malformed("its plan names a part that %q lacks", n.name)
		}
	}
	return nil
}

func (a *applier) decodeUnits(r *bufio.Reader, units [][]freshRun) error {
	group, ctx := errgroup.WithContext(a.ctx)
	quick, errands := semaphore.NewWeighted(int64(workers())), semaphore.NewWeighted(mostErrands)
	var fresh int64
	start := func(index int, runs []freshRun) error {
		u, err := a.layOut(runs)
		if err != nil {
			return err
		}
		fresh += int64(u.targetSize)
		if fresh > a.limit+a.innerLimit {
			return scratch.ErrFull
		}
		length, err := readLength(r, maxDelta(u.targetSize))
		if err != nil {
			return err
		}
		if a.await != nil {
			if err := a.await(length - r.Buffered()); err != nil {
				return err
			}
		}
		head, _ := r.Peek(min(length, delta.HeadSize)) // reading the whole will meet any error again
		var work func() error
		turns := quick
		if a.delegated != nil && delta.Slow(head) {
			turns = errands
		}
		if err := turns.Acquire(ctx, 1); err != nil {
			return err
		}
		if turns == errands {
			work, err = a.delegate(ctx, r, index, u, length)
		} else {
			work, err = a.readUnit(ctx, r, u, head, length)
		}
		if err == nil {
			work = a.progress.track(work, runs, r.Buffered())
			group.Go(func() error {
				defer turns.Release(1)
				return work()
			})
		}
		return err
	}
	for index, runs := range units {
		if err := start(index, runs); err != nil {
			return cmp.Or(group.Wait(), err)
		}
	}
	return group.Wait()
}

// readUnit waits for a unit's memory, reads its delta, and returns the rest of its work.
func (a *applier) readUnit(ctx context.Context, r io.Reader, u *unit, head []byte, length int) (work func() error, err error) {
	models, bulk := delta.DecodeDemand(head, length, u.sourceSize, u.targetSize)
	giveBack, err := a.makeRoom(ctx, u, a.memory, models, bulk)
	if err != nil {
		return nil, err
	}
	arena := &offheap.Arena{Disk: u.Disk}
	end := func() { arena.Free(); giveBack() }
	var encoded []byte
	if err := offheap.Guard(func() error {
		encoded = offheap.Spill[byte](arena, length)
		return cutShort(u.Disk.Fill(encoded, r))
	}); err != nil {
		end()
		return nil, err
	}
	return func() error {
		defer end()
		return a.withUnit(u, u.sources, func() error {
			if err := decodeUnit(a.ctx, u, encoded); err != nil {
				return err
			}
			return a.keepTargets(u, u.Data[u.sourceSize:])
		})
	}, nil
}

func decodeUnit(ctx context.Context, u *unit, encoded []byte) error {
	code := encoded
	if u.hasChecksum(encoded, len(encoded)) {
		code = encoded[:len(encoded)-checksumSize]
	}
	if err := delta.Decode(ctx, u.Unit, code); errors.Is(err, delta.ErrMalformed) {
		return malformed("%w", err)
	} else if err != nil || len(code) == len(encoded) {
		return err
	}
	hash, err := u.hash(u.Data[u.sourceSize:])
	if err == nil && !u.agrees(encoded, hash) {
		return malformed("a unit has the wrong checksum")
	}
	return err
}

// keepTargets puts each of a unit's runs where its node will need it.
func (a *applier) keepTargets(u *unit, rest []byte) error {
	type output struct {
		freshRun
		data []byte
	}
	outputs := make([]output, 0, len(u.Targets))
	for i, size := range u.Targets {
		outputs, rest = append(outputs, output{u.runs[i], rest[:size]}), rest[size:]
	}
	return each(a.ctx, outputs, func(o output) (err error) {
		switch {
		case u.Disk != nil && o.owner.isFile():
			o.run().chunks, err = split(u.Disk.Blob(o.data), a)
		case u.Disk != nil:
			o.run().blob, err = a.keep(u.Disk.Blob(o.data))
		case o.owner.isFile():
			o.run().chunks, err = release.Split(o.data, a)
		default:
			o.run().blob, err = a.store.Keep(o.data)
		}
		return err
	})
}

// buildAll builds the target's nodes, each after those that it is built from.
func (a *applier) buildAll() error {
	var levels [][]*node
	var collect func(parent *node)
	collect = func(parent *node) {
		for _, n := range parent.parts {
			if n == nil {
				continue
			}
			for len(levels) <= n.level {
				levels = append(levels, nil)
			}
			levels[n.level] = append(levels[n.level], n)
			collect(n)
		}
	}
	collect(a.roots[0])
	for _, level := range levels {
		if err := each(a.ctx, level, a.build); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) build(n *node) (err error) {
	switch n.method {
	case copied:
		if n.same == n {
			return malformed("its plan copies a file from itself")
		}
		err = a.splice(n, []run{{from: n.same}})
	case spliced:
		err = a.splice(n, n.runs)
	case assembled:
		err = a.assemble(n)
	}
	if err != nil {
		return err
	}
	n.size = sizeOf(n.chunks)
	if !n.isFile() {
		n.size = n.blob.Size()
		if a.innerSize.Add(n.size) > a.innerLimit {
			return scratch.ErrFull
		} else if n.needsCuts {
			return n.cut()
		}
	}
	return nil
}

func (a *applier) splice(n *node, runs []run) error {
	var blobs []scratch.Blob
	for _, r := range runs {
		from := r.source()
		if !r.fresh && r.first+r.count > len(r.from.chunks) {
			return malformed("its plan names chunks that a file lacks")
		}
		var err error
		switch {
		case r.fresh:
		case !n.isFile():
			r.blob, err = a.view(from)
		case r.from.isFile():
			r.chunks, err = from.chunks(), a.grow(sizeOf(from.chunks()))
		default:
			r.chunks, err = split(a.blobOf(from), a)
		}
		if err != nil {
			return err
		}
		n.chunks = append(n.chunks, r.chunks...)
		if !n.isFile() {
			blobs = append(blobs, r.blob)
		}
	}
	if !n.isFile() {
		n.blob = scratch.Join(blobs...)
	}
	return nil
}

// view returns an extent as a blob that any goroutine may read.
func (a *applier) view(e extent) (scratch.Blob, error) {
	// Views of the target's views could nest without end.
	if !e.node.isFile() && (e.count == 0 || !e.node.inTarget()) {
		return a.blobOf(e), nil
	}
	return a.keep(a.blobOf(e))
}

func (a *applier) assemble(n *node) (err error) {
	closer, parts := a.closer(n, a.memory), blobsOf(n.parts)
	members := memberRoom{forest: &a.forest}
	defer members.giveBack()
	if err := container.RoomToClose(n.format, parts, members.take); err != nil {
		return err
	}
	if n.isFile() {
		n.chunks, err = chunked(a, func(w io.Writer) error { return closer.Close(a.ctx, w, n.format, parts) })
		return err
	}
	w := a.store.NewWriter()
	if err := closer.Close(a.ctx, w, n.format, parts); err != nil {
		return err
	}
	n.blob, err = w.Blob()
	return err
}
