package patch

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
)

// A Delegate says where each slow unit is decoded.
type Delegate interface {
	// Place waits until somewhere is free for an errand. The caller must then call run,
	// which returns once no method of the errand is running.
	Place(ctx context.Context, e *Errand) (run func() error, err error)
}

// mostErrands bounds the units of one patch that are with a Delegate.
const mostErrands = 16

// An Errand is the decoding of one unit. It holds all that is needed, so a computer that has neither the
// patch nor its bases can do it. Its request is, with every number a varint:
//
//	version                      one byte
//	count, sizes                 of the sources, and then of the targets
//	length, delta
//	the sources, end to end
//
// The answer is the targets, end to end. If the unit has no checksum, only the hash of the whole release shows whether that is right.
type Errand struct {
	// Index is the unit's place in its patch.
	Index int
	// Seconds is about its processor time, on up to Lanes cores, and Memory what it needs meanwhile.
	Seconds float64
	Lanes   int
	Memory  int64
	// Bytes is about the length of the request and the answer together.
	Bytes int64
	// Bases are the releases from which the request has bytes.
	Bases []digest.Short

	applier      *applier
	unit         unit
	encoded      []byte
	models, bulk int
}

// ErrWrongAnswer is from Take. If the patch is bad, the answer may yet be that patch's.
var ErrWrongAnswer = errors.New("the answer does not match the unit's checksum")

// A Claim is told the hash of an errand's targets, and says whether to keep them. For each errand, only one may be kept.
type Claim func(sum uint64) (keep bool)

// delegate reads a unit's delta, and returns the rest of its work.
func (a *applier) delegate(ctx context.Context, r io.Reader, index int, u *unit, length int) (work func() error, err error) {
	// It may wait long, and outside the budget.
	arena := &offheap.Arena{Disk: &offheap.Disk{Dir: a.tempDir}}
	e := &Errand{Index: index, Bytes: int64(length + u.size()), applier: a, unit: *u}
	e.unit.Version = a.version
	for _, source := range u.sources {
		if root := source.node.root().index; root > 0 && !slices.Contains(e.Bases, a.bases[root-1]) {
			e.Bases = append(e.Bases, a.bases[root-1])
		}
	}
	run, err := offheap.Guarding(func() (func() error, error) {
		e.encoded = offheap.Spill[byte](arena, length)
		if err := arena.Disk.Fill(e.encoded, r); err != nil {
			return nil, cutShort(err)
		}
		e.Seconds, e.Lanes = delta.Work(e.encoded, u.sourceSize, u.targetSize)
		e.models, e.bulk = delta.DecodeDemand(e.encoded, length, u.sourceSize, u.targetSize)
		e.Memory = int64(e.models + e.bulk)
		return a.delegated.Place(ctx, e)
	})
	if err != nil {
		arena.Free()
		return nil, err
	}
	return func() error {
		defer arena.Free()
		return run()
	}, nil
}

// Run does the errand here.
func (e *Errand) Run(ctx context.Context, claim Claim) error {
	a, u := e.applier, e.unit
	giveBack, err := a.makeRoom(ctx, &u, a.memory, e.models, e.bulk)
	if err != nil {
		return err
	}
	defer giveBack()
	return a.withUnit(&u, u.sources, func() error {
		if err := decodeUnit(ctx, &u, e.encoded); err != nil {
			return err
		}
		return e.offer(&u, u.Data[u.sourceSize:], claim)
	})
}

// Take reads another computer's answer. An error that comes before claim is called says nothing of the patch.
func (e *Errand) Take(answer io.Reader, claim Claim) error {
	return offheap.Guard(func() error {
		u := e.unit
		u.Disk = &offheap.Disk{Dir: e.applier.tempDir} // a unit that is decoded here may have the whole budget for long
		arena := offheap.Arena{Disk: u.Disk}
		defer arena.Free()
		targets := offheap.Spill[byte](&arena, u.targetSize)
		if err := u.Disk.Fill(targets, answer); err != nil {
			return err
		}
		return e.offer(&u, targets, claim)
	})
}

func (e *Errand) offer(u *unit, targets []byte, claim Claim) error {
	hash, err := u.hash(targets)
	switch {
	case err != nil:
		return err
	case !u.agrees(e.encoded, hash):
		return ErrWrongAnswer
	case !claim(hash):
		return nil
	}
	return e.applier.keepTargets(u, targets)
}

// Ask writes the request.
func (e *Errand) Ask(w io.Writer) error {
	head := []byte{byte(e.applier.version)}
	for _, sizes := range [][]int{e.unit.Sources, e.unit.Targets} {
		head = binary.AppendUvarint(head, uint64(len(sizes)))
		for _, size := range sizes {
			head = binary.AppendUvarint(head, uint64(size))
		}
	}
	return offheap.Guard(func() error {
		out := bufio.NewWriterSize(w, 256<<10)
		if _, err := out.Write(binary.AppendUvarint(head, uint64(len(e.encoded)))); err != nil {
			return err
		}
		// A copy, so that only this goroutine touches the mapping.
		for part := range slices.Chunk(e.encoded, out.Size()) {
			if _, err := out.Write(slices.Clone(part)); err != nil {
				return err
			}
		}
		for _, source := range e.unit.sources {
			if err := scratch.Copy(out, e.applier.blobOf(source)); err != nil {
				return err
			}
		}
		return out.Flush()
	})
}

// Answer does the errand that a request describes, if its Memory is within a limit. The request may be hostile.
func Answer(ctx context.Context, w io.Writer, request io.Reader, memory int) error {
	r := bufio.NewReader(request)
	format, err := r.ReadByte()
	if err != nil {
		return cutShort(err)
	} else if format < byte(version.First) || format > Version {
		return ErrVersion
	}
	u := &unit{Unit: delta.Unit{Version: version.Number(format)}}
	if u.Sources, u.sourceSize, err = readSizes(r, memory); err != nil {
		return err
	}
	if u.Targets, u.targetSize, err = readSizes(r, memory); err != nil {
		return err
	}
	encoded, err := readSection(r, memory)
	if err != nil {
		return err
	}
	if models, bulk := delta.DecodeDemand(encoded, len(encoded), u.sourceSize, u.targetSize); models+bulk > memory {
		return errLargeUnit
	}
	return offheap.Guard(func() error {
		var arena offheap.Arena
		defer arena.Free()
		u.Data = offheap.Make[byte](&arena, u.size())
		if _, err := io.ReadFull(r, u.Data[:u.sourceSize]); err != nil {
			return cutShort(err)
		}
		if err := decodeUnit(ctx, u, encoded); err != nil {
			return err
		}
		_, err := w.Write(u.Data[u.sourceSize:])
		return err
	})
}

func readSizes(r *bufio.Reader, most int) (sizes []int, sum int, err error) {
	count, err := readLength(r, maxSteps)
	for err == nil && len(sizes) < count {
		var size int
		size, err = readLength(r, most-sum)
		sizes, sum = append(sizes, size), sum+size
	}
	return sizes, sum, err
}
