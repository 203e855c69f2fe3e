package patch

import (
	"context"

	"golang.org/x/sync/semaphore"

	"lodestar/internal/patch/delta"
	"lodestar/internal/patch/match"
	"lodestar/internal/patch/offheap"
)

// unit is the layout of the fresh runs that one delta makes.
type unit struct {
	runs    []freshRun
	sources []extent
	delta.Unit
	hints                  []match.Hint
	sourceSize, targetSize int
}

// layOut puts each distinct source once, in the order of first use.
func layOut(runs []freshRun) (*unit, error) {
	u := &unit{runs: runs}
	placed := map[extent]int{}
	for _, f := range runs {
		r := f.run()
		source := r.source()
		if source.node != nil && source.first+source.count > len(source.node.chunks) {
			return nil, malformed("its plan names chunks that a base lacks")
		}
		sourceSize := source.size()
		size := sourceSize + r.growth
		if size < 0 || size > maxUnit || sourceSize > maxUnit {
			return nil, errLargeUnit
		}
		if sourceSize > 0 {
			if _, ok := placed[source]; !ok {
				placed[source] = u.sourceSize
				u.sources, u.Sources = append(u.sources, source), append(u.Sources, int(sourceSize))
				u.sourceSize += int(sourceSize)
			}
			u.hints = append(u.hints, match.Hint{At: int32(u.targetSize), From: int32(placed[source] + r.lead())})
		}
		u.Targets = append(u.Targets, int(size))
		if u.targetSize += int(size); u.size() > maxUnit {
			return nil, errLargeUnit
		}
	}
	for i := range u.hints {
		u.hints[i].At += int32(u.sourceSize)
	}
	return u, nil
}

// lead is how far into its source a piece of a long fresh stretch would start
// if nothing had moved. Data that changed all over has no exact match to say so.
func (r *run) lead() int {
	if r.own.count <= pieceMargin || r.count == 0 {
		return 0
	}
	lead := sizeOf(r.own.node.chunks[:r.own.first]) - sizeOf(r.from.chunks[:r.first])
	if lead < 0 || lead >= r.source().size() {
		return 0
	}
	return int(lead)
}

var errLargeUnit = malformed("a unit is past the limit of %d MiB", maxUnit>>20)

func (u *unit) size() int { return u.sourceSize + u.targetSize }

// withUnit runs work with the unit's buffer holding extents from its start.
func (f *forest) withUnit(u *unit, extents []extent, work func() error) error {
	var arena offheap.Arena
	defer arena.Free()
	u.Data = offheap.Make[byte](&arena, u.size())
	defer func() { u.Data = nil }()
	type load struct {
		into []byte
		from extent
	}
	var loads []load
	rest := u.Data
	for _, e := range extents {
		for _, piece := range e.pieces() {
			loads, rest = append(loads, load{rest[:piece.size()], piece}), rest[piece.size():]
		}
	}
	if err := each(f.ctx, loads, func(l load) error { return f.read(l.into, l.from) }); err != nil {
		return err
	}
	return work()
}

// pieces divides a file's extent, so that several goroutines can fetch and check its chunks.
func (e extent) pieces() (pieces []extent) {
	const most = 64
	count := len(e.chunks())
	if !e.node.isFile() || count <= most {
		return []extent{e}
	}
	for i := 0; i < count; i += most {
		pieces = append(pieces, extent{e.node, e.first + i, min(most, count-i)})
	}
	return pieces
}

// Budget keeps jobs from running together when they would need too much memory. One always may.
type Budget struct {
	size int64
	free *semaphore.Weighted
}

// NewBudget takes a size in bytes.
func NewBudget(size int64) *Budget { return &Budget{size, semaphore.NewWeighted(size)} }

func (b *Budget) take(ctx context.Context, need int64) (giveBack func(), err error) {
	need = min(need, b.size)
	return func() { b.free.Release(need) }, b.free.Acquire(ctx, need)
}
