package match

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lodestar/internal/content/patch/offheap"
)

const (
	shortKey = 8
	longKey  = 32
)

// An entry is a position, and below it a few bits of the hash of the shortKey bytes there.
// They tell most other strings apart without a look at the data, which would miss the cache.
type entry uint32

const (
	tagBits = 5
	// mostIndexed is the length of the longest buffer that an index can serve.
	mostIndexed = 1 << (32 - tagBits)
)

func entryOf(position int, hash uint64) entry {
	return entry(position)<<tagBits | entry(hash>>32)&(1<<tagBits-1)
}

func (e entry) position() int { return int(e >> tagBits) }

// mayEqual is false only for the entries of different strings.
func (e entry) mayEqual(other entry) bool { return (e^other)&(1<<tagBits-1) == 0 }

// below counts the entries of a bucket that lie before a position.
func below(bucket []entry, position int) int {
	n, _ := slices.BinarySearch(bucket, entryOf(min(max(position, 0), mostIndexed-1), 0))
	return n
}

// index finds earlier occurrences of a string. It holds every stride-th position, twice.
type index struct {
	stride int
	// positions[starts[h]:starts[h+1]] are the ascending positions whose shortKey bytes hash to h.
	starts     []int32
	positions  []entry
	shortShift uint
	// first is the first position whose longKey bytes hash to each value. It
	// serves repetitive data, where a short key has too many positions to try.
	first     []entry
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

// Demand is about the most memory that a Finder with DefaultSizes takes for a buffer.
func Demand(size, stride int) (bytes int) {
	if size > DefaultSizes.Window {
		size, bytes = DefaultSizes.Window, DefaultSizes.Window
	}
	count := max(size-longKey, 0) / stride
	// The positions, the long keys, the starts of the buckets, and those of each stripe as it is sorted.
	return bytes + 4*count + (16+4+4*stripes(count))<<bits.Len(uint(count))/8
}

func stripes(positions int) int { return min(1+positions>>20, 4) }

func newIndex(arena *offheap.Arena, data []byte, stride int) *index {
	count := max(len(data)-longKey, 0) / stride
	width := max(bits.Len(uint(count)), 8)
	x := &index{
		stride:     stride,
		starts:     offheap.Make[int32](arena, 1<<(width-3)+1),
		positions:  offheap.Make[entry](arena, count),
		shortShift: uint(64 - (width - 3)),
		first:      offheap.Make[entry](arena, 1<<(width-1)),
		longShift:  uint(64 - (width - 1)),
	}
	offheap.Together(func() {
		for p := (count - 1) * stride; p >= 0; p -= stride {
			x.first[hashLong(data[p:])>>x.longShift] = entryOf(p, hashShort(data[p:]))
		}
	}, func() { x.sort(data) })
	return x
}

// sort is a counting sort. Each goroutine counts, and then places, the positions of one stripe of data.
func (x *index) sort(data []byte) {
	var arena offheap.Arena
	defer arena.Free()
	next := make([][]int32, stripes(len(x.positions)))
	eachStripe := func(work func(next []int32, from, to int)) {
		offheap.Each(len(next), func(i int) {
			work(next[i], i*len(x.positions)/len(next)*x.stride, (i+1)*len(x.positions)/len(next)*x.stride)
		})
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
			hash := hashShort(data[p:])
			slot := &next[hash>>x.shortShift]
			x.positions[*slot] = entryOf(p, hash)
			*slot++
		}
	})
}

func (x *index) bucket(hash uint64) []entry {
	h := hash >> x.shortShift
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
