package match

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/patch/offheap"
	"lodestar/internal/patch/patchtest"
)

func find(data []byte, targetAt int, ranges ...Range) []Segment {
	var arena offheap.Arena
	defer arena.Free()
	return NewFinder(&arena, data, targetAt, Options{Stride: 2, Tries: 8, Leap: 32, Literal: 16, Miss: 36, MissAgain: 22, Switch: 64}).Find(ranges)
}

func TestScatteredChangesStayInOneSegmentAcrossSlices(t *testing.T) {
	old := patchtest.Random(1, sliceSize+50_000)
	next := slices.Concat(old[:1000], patchtest.Random(2, 300), old[1000:])
	for at := 2000; at < len(next)-100; at += 3001 {
		next[at]++
	}
	n := int32(len(old))
	want := []Segment{{n, 0, 1000}, {n + 1300, 1000, n - 1000}}
	if got := find(slices.Concat(old, next), len(old), Range{len(old), len(old) + len(next)}); !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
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
		at := int32(targetAt)
		for _, s := range find(data, targetAt, Range{targetAt, middle}, Range{middle, len(data)}) {
			floor, end := int32(targetAt), int32(middle)
			if s.At >= end {
				floor, end = end, int32(len(data))
			}
			inSource := s.From >= 0 && int(s.From+s.Len) <= targetAt
			exact := bytes.Equal(data[s.From:][:s.Len], data[s.At:s.End()])
			if s.Len <= 0 || s.At < at || s.End() > end || s.From >= s.At || !inSource && s.From < floor || s.Overlaps() && !exact {
				t.Fatalf("%+v breaks a rule", s)
			}
			at = s.End()
		}
	})
}
