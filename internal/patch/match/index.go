package match

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"lodestar/internal/patch/offheap"
)

const (
	shortKey = 8
	longKey  = 32
)

// index finds earlier occurrences of a string. It holds every stride-th position, twice.
type index struct {
	stride int
	// positions[starts[h]:starts[h+1]] are the ascending positions whose shortKey bytes hash to h.
	starts, positions []int32
	shortShift        uint
	// first is the first position whose longKey bytes hash to each value. It
	// serves repetitive data, where a short key has too many positions to try.
	first     []int32
	longShift uint
}

const golden = 0x9e3779b97f4a7c15

func hashShort(b []byte) uint64 { return binary.LittleEndian.Uint64(b) * golden }

func hashLong(b []byte) uint64 {
	_ = b[longKey-1]
	left := bits.RotateLeft64(hashShort(b), 23) ^ binary.LittleEndian.Uint64(b[8:])
	right := bits.RotateLeft64(hashShort(b[16:]), 41) ^ binary.LittleEndian.Uint64(b[24:])
	return (bits.RotateLeft64(left*golden, 31) + right) * golden
}

func newIndex(arena *offheap.Arena, data []byte, stride int) *index {
	count := max(len(data)-longKey, 0) / stride
	width := max(bits.Len(uint(count)), 8)
	x := &index{
		stride:     stride,
		starts:     offheap.Make[int32](arena, 1<<(width-3)+1),
		positions:  offheap.Make[int32](arena, count),
		shortShift: uint(64 - (width - 3)),
		first:      offheap.Make[int32](arena, 1<<(width-1)),
		longShift:  uint(64 - (width - 1)),
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		for p := (count - 1) * stride; p >= 0; p -= stride {
			x.first[hashLong(data[p:])>>x.longShift] = int32(p)
		}
	})
	x.sort(data)
	wg.Wait()
	return x
}

// sort is a counting sort. Each goroutine counts, and then places, the positions of one stripe of data.
func (x *index) sort(data []byte) {
	var arena offheap.Arena
	defer arena.Free()
	next := make([][]int32, min(1+len(x.positions)>>20, 4))
	eachStripe := func(work func(next []int32, from, to int)) {
		var wg sync.WaitGroup
		for i := range next {
			wg.Go(func() {
				work(next[i], i*len(x.positions)/len(next)*x.stride, (i+1)*len(x.positions)/len(next)*x.stride)
			})
		}
		wg.Wait()
	}
	for i := range next {
		next[i] = offheap.Make[int32](&arena, len(x.starts))
	}
	eachStripe(func(counts []int32, from, to int) {
		for p := from; p < to; p += x.stride {
			counts[hashShort(data[p:])>>x.shortShift]++
		}
	})
	total := int32(0)
	for h := range x.starts {
		x.starts[h] = total
		for _, stripe := range next {
			stripe[h], total = total, total+stripe[h]
		}
	}
	eachStripe(func(next []int32, from, to int) {
		for p := from; p < to; p += x.stride {
			slot := &next[hashShort(data[p:])>>x.shortShift]
			x.positions[*slot] = int32(p)
			*slot++
		}
	})
}

func (x *index) bucket(key []byte) []int32 {
	h := hashShort(key) >> x.shortShift
	return x.positions[x.starts[h]:x.starts[h+1]]
}

// CommonPrefix is the number of leading bytes that a and b share.
func CommonPrefix(a, b []byte) int {
	n := min(len(a), len(b))
	i := 0
	for ; i+8 <= n; i += 8 {
		if diff := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); diff != 0 {
			return i + bits.TrailingZeros64(diff)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}
