package match

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
)

func find(data []byte, targetAt int, sizes Sizes, ranges ...Range) []Segment {
	var arena offheap.Arena
	defer arena.Free()
	return NewFinder(&arena, data, targetAt, Options{Sizes: sizes, Stride: 2, Tries: 8, Leap: 32, Prices: Prices{Literal: 16, Miss: 36, MissAgain: 22, Switch: 64}}).Find(ranges)
}

func TestScatteredChangesStayInOneSegmentAcrossSlices(t *testing.T) {
	old := patchtest.Random(1, sliceSize+50_000)
	next := slices.Concat(old[:1000], patchtest.Random(2, 300), old[1000:])
	for at := 2000; at < len(next)-100; at += 3001 {
		next[at]++
	}
	n := len(old)
	want := []Segment{{n, 0, 1000}, {n + 1300, 1000, n - 1000}}
	if got := find(slices.Concat(old, next), len(old), Sizes{}, Range{len(old), len(old) + len(next)}); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestACancelledSearchParsesNothingMore(t *testing.T) {
	old := patchtest.Random(1, 3*sliceSize)
	var arena offheap.Arena
	defer arena.Free()
	options := Options{Stride: 2, Tries: 8, Leap: 32, Prices: Prices{Literal: 16, Miss: 36, MissAgain: 22, Switch: 64}}
	options.Pause = func() error { return context.Canceled }
	if got := NewFinder(&arena, slices.Concat(old, old), len(old), options).Find([]Range{{len(old), 2 * len(old)}}); len(got) > 0 {
		t.Errorf("it found %v", got)
	}
}

func TestASparseSearchOfRandomBytesFindsWhereEachMatchBegins(t *testing.T) {
	const piece = 20_000
	old := patchtest.Random(1, 10*piece)
	data := slices.Clone(old)
	var want []Segment
	for i, fresh := range []int{300, 1001, 7003, 50_005, 400_007} {
		data = append(data, patchtest.Random(uint64(i+2), fresh)...)
		want = append(want, Segment{len(data), 2 * i * piece, piece})
		data = append(data, old[2*i*piece:][:piece]...)
	}
	var arena offheap.Arena
	defer arena.Free()
	options := Options{Random: true, Stride: 16, Tries: 16, Leap: 128, Prices: Prices{Literal: 32, Miss: 100, MissAgain: 48, Switch: 64}}
	if got := NewFinder(&arena, data, len(old), options).Find([]Range{{len(old), len(data)}}); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestWindowsFindWhatMovedFar(t *testing.T) {
	const piece = sliceSize / 4
	old := patchtest.Random(1, 32*piece)
	data := slices.Clone(old)
	for i := range 16 {
		data = append(data, old[i*13%31*piece+100:][:piece]...)
	}
	segments := find(data, len(old), Sizes{Block: piece / 4, Slab: sliceSize, Window: 3 * sliceSize}, Range{len(old), len(data)})
	covered := 0
	for _, s := range segments {
		if bytes.Equal(data[s.From:][:s.Len], data[s.At:s.End()]) {
			covered += s.Len
		}
	}
	if covered < 16*piece*999/1000 || len(segments) > 20 {
		t.Fatalf("%d segments cover %d bytes of %d", len(segments), covered, 16*piece)
	}
}

func TestSegmentsKeepTheirRules(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := patchtest.Text(1, 100)
		for range rapid.IntRange(1, 12).Draw(t, "copies") {
			from, n := rapid.IntRange(0, len(data)-1).Draw(t, "from"), rapid.IntRange(1, 900).Draw(t, "length")
			for i := range n {
				data = append(data, data[from+i])
			}
			data = patchtest.Edit(uint64(n), data, 1)
		}
		targetAt := rapid.IntRange(0, len(data)).Draw(t, "target")
		middle := rapid.IntRange(targetAt, len(data)).Draw(t, "middle")
		at, sizes := targetAt, rapid.SampledFrom([]Sizes{{}, {Block: 64, Slab: 256, Window: 1024}}).Draw(t, "sizes")
		for _, s := range find(data, targetAt, sizes, Range{targetAt, middle}, Range{middle, len(data)}) {
			floor, end := targetAt, middle
			if s.At >= end {
				floor, end = end, len(data)
			}
			inSource := s.From >= 0 && s.From+s.Len <= targetAt
			exact := bytes.Equal(data[s.From:][:s.Len], data[s.At:s.End()])
			if s.Len <= 0 || s.At < at || s.End() > end || s.From >= s.At || !inSource && s.From < floor || s.Overlaps() && !exact {
				t.Fatalf("%+v breaks a rule", s)
			}
			at = s.End()
		}
	})
}
