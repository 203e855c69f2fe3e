// Package guess says about how large a patch will be, in a small part of the time that it takes to make.
//
// It samples the chunks that changed, and looks for the samples in those that they replace. It opens
// no container: what is compressed is judged by how much of it changed, and by how its length did.
package guess

import (
	"cmp"
	"context"
	"slices"

	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/release"
)

// What a patch takes for each thing that the samples show. They were fitted to
// real releases, and journal/measurements.md says how right they are.
const (
	// A new file, against what zstd makes of its samples alone.
	newFile, newProgram = 0.45, 0.38
	// A program's new bytes, its edits, and its compressed debugging sections.
	newCode, perEdit, debugging = 0.58, 4.3, 0.004
	// What looks new in another file is mostly like its old bytes, so far as the file has not grown.
	editedText, addedText = 0.02, 0.55
	// A file is rewritten, and as dear as a new one, if the base has less than this for each new byte.
	rewritten = 0.25
	// Streams that are coded again symbol by symbol, and those that are inflated.
	recoded, inflated = 0.14, 0.06
	// Weights, alone and against those that they were tuned from.
	newFloats, tunedFloats = 0.84, 0.35
	// Each file that changes costs this much besides.
	perFile = 24
)

// Least is the guess for a patch that brings no new bytes.
const Least = 100

// Patch guesses the length of the patch from base, which may be nil, to target, and which files cost the most.
func Patch(ctx context.Context, target, base *release.Manifest, source release.Source) (bytes int64, largest []patch.Cost, err error) {
	found, err := Survey(ctx, target, base, source)
	return found.Bytes, found.Largest, err
}

// Found is all that the samples show of a patch.
type Found struct {
	Bytes   int64
	Largest []patch.Cost
	Makeup  makeup.Shares
}

// Survey is Patch, and also tells what kinds of bytes changed.
func Survey(ctx context.Context, target, base *release.Manifest, source release.Source) (Found, error) {
	s := surveyAgainst(target, base, source)
	if err := s.sample(); err != nil {
		return Found{}, err
	}
	return s.guess(ctx)
}

func (s *survey) guess(ctx context.Context) (Found, error) {
	if err := offheap.Guard(func() error { return s.compare(ctx) }); err != nil {
		return Found{}, err
	}
	var largest []patch.Cost
	var all makeup.Parts
	bytes := Least + perFile*int64(s.changedFiles)
	for _, f := range s.files {
		cost, parts := f.cost()
		all = all.Add(parts)
		if cost.Bytes > 0 {
			bytes, largest = bytes+cost.Bytes, append(largest, cost)
		}
	}
	slices.SortStableFunc(largest, func(a, b patch.Cost) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return Found{bytes, largest[:min(len(largest), patch.MostCosts)], all.Shares()}, nil
}

// file is what the samples show of one that changed. Its lengths are in bytes.
type file struct {
	path            string
	format          container.Format
	program, floats bool
	// paired is set if the base has a file of much the same name, from whose length its own differs by growth.
	paired bool
	growth float64
	// same is what the base has, and near what it has but for a few bytes. Of the rest,
	// fresh is what compression leaves, and packed is what will not compress.
	same, near, fresh, packed float64
	// edits is about how many times bytes were put in, taken out or moved.
	edits float64
	// changed is all that its samples stand for, and dense the part of that which compression hardly shrinks.
	changed, dense float64
}

func (f *file) cost() (patch.Cost, makeup.Parts) {
	var plain, packed float64
	cost := patch.Cost{Path: f.path}
	switch {
	case f.floats && f.paired:
		plain = tunedFloats * (f.fresh + f.packed)
	case f.floats:
		plain = newFloats * (f.fresh + f.packed)
	case !f.paired && f.program:
		plain = newProgram * f.fresh
	case !f.paired:
		plain = newFile * f.fresh
	case f.program || f.format == container.Carved:
		plain = newCode*f.fresh + perEdit*f.edits
	case f.same+f.near < rewritten*f.fresh:
		plain = newFile * f.fresh
	default:
		plain = (editedText + addedText*min(1, f.growth/(f.near+f.fresh+1))) * f.fresh
	}
	switch {
	case f.floats:
	case f.format == container.None || f.format == container.Tar:
		packed = f.packed
		if packed > plain {
			cost.Why = "compressed in an unknown way, or encrypted: it goes as plain bytes"
		}
	case !f.paired:
		packed = (1 + newFile) / 2 * f.packed
	case f.format == container.Recoded || f.format == container.Carved:
		packed = recoded * f.packed
	case f.program:
		packed = debugging * f.packed
	default:
		packed = min(f.packed, max(inflated*f.packed, newFile*f.growth))
	}
	if !f.paired {
		cost.Why = cmp.Or(cost.Why, "new")
	}
	cost.Bytes = int64(plain + packed)
	return cost, f.parts(plain, packed)
}

// parts sorts the file's bytes by kind. plain and packed are the two terms of its cost.
func (f *file) parts(plain, packed float64) (parts makeup.Parts) {
	whole, dense := makeup.Part{Changed: int64(f.changed), Guess: int64(plain + packed)}, makeup.Part{Changed: int64(f.dense), Guess: int64(packed)}
	switch {
	case f.floats:
		parts[makeup.Floats] = whole
		return parts
	case f.format == container.None:
		parts[makeup.Random] = dense
	case f.format == container.Zip && f.dense > f.changed/2: // The names between a jar's members compress well.
		parts[makeup.Archives] = whole
		return parts
	default:
		parts[makeup.Archives] = dense
	}
	parts[makeup.Plain] = makeup.Part{Changed: whole.Changed - dense.Changed, Guess: whole.Guess - dense.Guess}
	return parts
}
