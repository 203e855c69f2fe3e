package match

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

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
	// The positions, what sorts them, the long keys and the starts of the buckets.
	return bytes + (4+2)*count + (16+4)<<bits.Len(uint(count))/8
}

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
	x.noteFirsts(data)
	x.sort(data)
	return x
}

// stripe is how many positions one goroutine takes at a time.
const stripe = 1 << 19

func (x *index) stripes() int { return (len(x.positions) + stripe - 1) / stripe }

// eachStripe gives work the first position of each stripe, and the end of its last.
func (x *index) eachStripe(work func(i, from, to int)) {
	offheap.Each(x.stripes(), func(i int) { work(i, i*stripe*x.stride, min((i+1)*stripe, len(x.positions))*x.stride) })
}

// noteFirsts fills in x.first. The lowest position wins each slot, in whatever order the stripes come.
func (x *index) noteFirsts(data []byte) {
	x.eachStripe(func(_, from, to int) {
		// The slots of a batch wait for memory together.
		var slots [64]*uint32
		for from < to {
			n := min(len(slots), (to-from)/x.stride)
			for i := range n {
				slots[i] = (*uint32)(&x.first[hashLong(data[from+i*x.stride:])>>x.longShift])
				offheap.Prefetch(slots[i])
			}
			for _, slot := range slots[:n] {
				own := uint32(entryOf(from, hashShort(data[from:])))
				for held := atomic.LoadUint32(slot); (held == 0 || held > own) && !atomic.CompareAndSwapUint32(slot, held, own); {
					held = atomic.LoadUint32(slot)
				}
				from += x.stride
			}
		}
	})
	// The entry of position 0 may be zero, and so have been taken for an empty slot.
	if len(x.positions) > 0 {
		x.first[hashLong(data)>>x.longShift] = entryOf(0, hashShort(data))
	}
}

// sort is a counting sort in two passes, each of which writes to few enough places at once for
// the cache to hold them. The first deals the positions into groups of buckets, and the second sorts each group.
func (x *index) sort(data []byte) {
	const mostGroupBits = 8
	var arena offheap.Arena
	defer arena.Free()
	bucketBits := 64 - x.shortShift
	lowBits := bucketBits - min(bucketBits, mostGroupBits)
	groups, groupShift := 1<<(bucketBits-lowBits), (x.shortShift+lowBits)&63
	next := make([][1 << mostGroupBits]int32, x.stripes())
	x.eachStripe(func(i, from, to int) {
		for p := from; p < to; p += x.stride {
			next[i][uint8(hashShort(data[p:])>>groupShift)]++
		}
	})
	ends, total := make([]int32, groups+1), int32(0)
	for group := range groups {
		for i := range next {
			next[i][group], total = total, total+next[i][group]
		}
		ends[group+1] = total
	}
	// lows has each position's bucket within its group.
	lows := offheap.Make[uint16](&arena, len(x.positions))
	x.eachStripe(func(i, from, to int) {
		positions, next := x.positions, &next[i]
		for p := from; p < to; p += x.stride {
			hash := hashShort(data[p:])
			place := &next[uint8(hash>>groupShift)]
			positions[*place], lows[*place] = entryOf(p, hash), uint16(hash>>(x.shortShift&63))&(1<<lowBits-1)
			*place++
		}
	})
	x.starts[len(x.starts)-1] = total
	workers := min(x.stripes(), 16)
	offheap.Each(workers, func(worker int) {
		longest := 0
		for group := worker; group < groups; group += workers {
			longest = max(longest, int(ends[group+1]-ends[group]))
		}
		var own offheap.Arena
		defer own.Free()
		room := offheap.Make[entry](&own, longest)
		for group := worker; group < groups; group += workers {
			from, to := ends[group], ends[group+1]
			sortGroup(x.positions[from:to], lows[from:to], x.starts[group<<lowBits:(group+1)<<lowBits], from, room)
		}
	})
}

// sortGroup puts entries in the order of their buckets, and gives each bucket its start, counting from first.
func sortGroup(entries []entry, buckets []uint16, starts []int32, first int32, room []entry) {
	for _, bucket := range buckets {
		starts[bucket]++
	}
	end := first
	for i, count := range starts {
		end += count
		starts[i] = end
	}
	for i, e := range slices.Backward(room[:copy(room, entries)]) {
		start := &starts[buckets[i]]
		*start--
		entries[*start-first] = e
	}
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
