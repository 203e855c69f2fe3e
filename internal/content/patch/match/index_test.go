package match

import (
	"slices"
	"testing"

	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/patchtest"
)

func TestAnIndexIsTheSameAsOneMadeInOrder(t *testing.T) {
	text := slices.Concat(make([]byte, 5000), patchtest.Text(1, stripe/2))
	for _, data := range [][]byte{nil, text[:40], text[4000:9000], slices.Repeat(text, 3)} {
		for _, stride := range []int{1, 3} {
			var arena offheap.Arena
			x := newIndex(&arena, data, stride)
			buckets, first := make([][]entry, len(x.starts)-1), make([]entry, len(x.first))
			for i := range x.positions {
				early, late := data[i*stride:], (len(x.positions)-1-i)*stride
				bucket := &buckets[hashShort(early)>>x.shortShift]
				*bucket = append(*bucket, entryOf(i*stride, hashShort(early)))
				first[hashLong(data[late:])>>x.longShift] = entryOf(late, hashShort(data[late:]))
			}
			same := slices.Equal(x.first, first)
			for h, bucket := range buckets {
				same = same && slices.Equal(x.positions[x.starts[h]:x.starts[h+1]], bucket)
			}
			if !same {
				t.Errorf("that of %d bytes at a stride of %d differs", len(data), stride)
			}
			arena.Free()
		}
	}
}

func TestWindowsSideBySideFindTheSame(t *testing.T) {
	old := patchtest.Text(1, sliceSize)
	data := slices.Concat(old, patchtest.Edit(1, old, 50), patchtest.Edit(2, old, 50), old[:1000])
	found := func(windows int) []Segment {
		var arena offheap.Arena
		defer arena.Free()
		o := Options{Stride: 8, Tries: 2, Leap: 32, Prices: Prices{Literal: 16, Miss: 28, MissAgain: 22, Switch: 150}, Windows: windows}
		o.Sizes = Sizes{Block: sliceSize / 8, Slab: sliceSize, Window: 2 * sliceSize}
		return NewFinder(&arena, data, len(old), o).Find([]Range{{len(old), len(data)}})
	}
	if one, three := found(1), found(3); len(one) == 0 || !slices.Equal(one, three) {
		t.Errorf("one found %d segments, and three %d", len(one), len(three))
	}
}
