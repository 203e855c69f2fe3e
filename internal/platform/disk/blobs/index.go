package blobs

import (
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// index says where each blob is. It has a part for each first byte of a key, so
// that all cores can fill it and sort it.
type index [256]map[string]place

type place struct {
	segment *segment
	extent
}

func partOf(key string) byte {
	if key == "" {
		return 0
	}
	return key[0]
}

func (x *index) part(key string) map[string]place { return x[partOf(key)] }

// inParallel calls do for each number below count.
func inParallel(count int, do func(i int) error) error {
	var workers errgroup.Group
	workers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i := range count {
		workers.Go(func() error { return do(i) })
	}
	return workers.Wait()
}

// loaded is a segment's rows, by part of the index.
type loaded struct {
	segment *segment
	rows    [len(index{})][]row
}

// fill takes segments oldest first. It returns the blobs that later ones replaced.
func (x *index) fill(segments []loaded) []place {
	var replaced [len(x)][]place
	_ = inParallel(len(x), func(part int) error {
		count := 0
		for i := range segments {
			count += len(segments[i].rows[part])
		}
		x[part] = make(map[string]place, count)
		for i := range segments {
			for _, r := range segments[i].rows[part] {
				if old, ok := x[part][r.key]; ok {
					replaced[part] = append(replaced[part], old)
				}
				x[part][r.key] = place{segments[i].segment, r.extent}
			}
		}
		return nil
	})
	return slices.Concat(replaced[:]...)
}

// keys lists the keys in order, a part at a time.
func (x *index) keys() [][]string {
	keys := make([][]string, len(x))
	_ = inParallel(len(x), func(part int) error {
		keys[part] = slices.AppendSeq(make([]string, 0, len(x[part])), maps.Keys(x[part]))
		slices.Sort(keys[part])
		// Laid end to end, they are read with no cache miss for each.
		joined := strings.Join(keys[part], "")
		for i, key := range keys[part] {
			keys[part][i], joined = joined[:len(key)], joined[len(key):]
		}
		return nil
	})
	return keys
}
