package patch

import (
	"context"

	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/match"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
)

// unit is the layout of the fresh runs that one delta makes.
type unit struct {
	runs    []freshRun
	sources []extent
	delta.Unit
	hints                  []match.Hint
	sourceSize, targetSize int
	// roomy is set if it is large, and has the memory for all its bulk and roomyTables times its tables.
	roomy bool
}

const roomyTables = 3

// layOut puts each distinct source once, in the order of first use.
func (f *forest) layOut(runs []freshRun) (*unit, error) {
	u := &unit{runs: runs}
	placed := map[extent]int{}
	most := maxUnit(f.version)
	for _, fresh := range runs {
		r := fresh.run()
		source := r.source()
		if source.node != nil && source.first+source.count > len(source.node.chunks) {
			return nil, malformed("its plan names chunks that a base lacks")
		}
		sourceSize := source.size()
		size := sourceSize + r.growth
		if size < 0 || size > most || sourceSize > most {
			return nil, errLargeUnit
		}
		if sourceSize > 0 {
			if _, ok := placed[source]; !ok {
				placed[source] = u.sourceSize
				u.sources, u.Sources = append(u.sources, source), append(u.Sources, int(sourceSize))
				u.sourceSize += int(sourceSize)
			}
			u.hints = append(u.hints, match.Hint{At: u.targetSize, From: placed[source] + r.lead()})
		}
		u.Targets = append(u.Targets, int(size))
		u.targetSize += int(size)
		if int64(u.size()) > most {
			return nil, errLargeUnit
		}
	}
	for i := range u.hints {
		u.hints[i].At += u.sourceSize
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

var errLargeUnit = malformed("a unit is too large")

func (u *unit) size() int { return u.sourceSize + u.targetSize }

// makeRoom waits for the memory that a unit needs. If that is more than a patch can
// have, its bulk goes to a Disk, and waits in the page cache for as long as there is room.
func (f *forest) makeRoom(ctx context.Context, u *unit, memory *Budget, tables, bulk int) (giveBack func(), err error) {
	if int64(tables+bulk) > memory.largest() {
		giveBack, u.roomy = memory.takeSpare(ctx, int64(roomyTables*tables+bulk))
		if u.roomy {
			return giveBack, nil
		}
		u.Disk, bulk = &offheap.Disk{Dir: f.tempDir}, min(bulk/4, offheap.Resident/2)
	}
	return memory.take(ctx, int64(tables+bulk))
}

// withUnit runs work with the unit's buffer holding extents from its start.
func (f *forest) withUnit(u *unit, extents []extent, work func() error) error {
	return offheap.Guard(func() error {
		arena := offheap.Arena{Disk: u.Disk}
		defer arena.Free()
		u.Version, u.Data = f.version, offheap.Spill[byte](&arena, u.size())
		defer func() { u.Data = nil }()
		if err := f.load(u, extents); err != nil {
			return err
		}
		return work()
	})
}

func (f *forest) load(u *unit, extents []extent) error {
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
	return each(f.ctx, loads, func(l load) error {
		if u.Disk == nil {
			return f.read(l.into, l.from)
		}
		return u.Disk.Fill(l.into, scratch.Reader(f.blobOf(l.from)))
	})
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
