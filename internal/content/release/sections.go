package release

import (
	"context"
	"io"
	"math"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
)

// One core cuts a gigabyte a second, and the others hash it much sooner. So a large file is cut from several places
// at once. Cuts from a wrong place soon fall in with the true ones, and the few chunks before that are cut again.

// leastSection is the part of a file that takes some 20 ms to cut.
const leastSection = 32 << 20

// section is a run of chunks. Each begins at its place in bounds, and ends at the next.
type section struct {
	node
	bounds []int64
}

func (s *section) end() int64 { return s.bounds[len(s.bounds)-1] }

// cutSection cuts from an offset until stop says so, or the file ends.
func cutSection(ctx context.Context, file *os.File, from int64, stop func(end int64) bool, hashers *hashers) (*section, error) {
	s := &section{bounds: []int64{from}}
	cutter := cutter{hashers: hashers, stop: func(end int64) bool {
		s.bounds = append(s.bounds, end)
		return stop(end)
	}}
	defer cutter.flush()
	return s, cutter.cut(ctx, &s.node, io.NewSectionReader(file, from, math.MaxInt64-from), origin{file.Name(), from})
}

// cutInSections gives a file the chunks that one cutter would. The hashers get a few others too.
func cutInSections(ctx context.Context, f pendingFile, count int, hashers *hashers) error {
	file, err := os.Open(f.at.path)
	if err != nil {
		return err
	}
	defer file.Close()
	sections, length := make([]*section, count), f.size/int64(count)
	var group errgroup.Group
	for i := range sections {
		group.Go(func() (err error) {
			sections[i], err = cutSection(ctx, file, int64(i)*length, func(end int64) bool { return i < count-1 && end >= int64(i+1)*length }, hashers)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	at := int64(0)
	for _, s := range sections {
		meets := func(end int64) bool {
			_, found := slices.BinarySearch(s.bounds, end)
			return found || end > s.end()
		}
		if !meets(at) {
			bridge, err := cutSection(ctx, file, at, meets, hashers)
			if err != nil {
				return err
			}
			f.node.chunks, at = append(f.node.chunks, bridge.chunks...), bridge.end()
		}
		if first, found := slices.BinarySearch(s.bounds, at); found {
			f.node.chunks, at = append(f.node.chunks, s.chunks[first:]...), s.end()
		}
	}
	return nil
}
