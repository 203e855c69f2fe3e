package mix

import (
	"math/bits"

	"lodestar/internal/content/patch/offheap"
)

// A logit is ln(p/(1-p)) in units of 1/256.
const maxLogit = 12*256 - 1

var (
	// squashed maps logit+maxLogit to a probability in 1/65536.
	squashed = squashTable()
	// stretched maps a probability in 1/4096 to its logit.
	stretched = stretchTable()
)

func squashTable() (t [2*maxLogit + 1]int32) {
	const (
		one  = 1 << 31
		step = 2139111403 // e^(-1/256) × one
	)
	odds := uint64(one)
	for x := 0; x <= maxLogit; x++ {
		p := int32(min(one<<16/(one+odds), 65535))
		t[maxLogit+x], t[maxLogit-x] = p, 65536-p
		odds = odds * step / one
	}
	return t
}

func stretchTable() (t [4096]int32) {
	x := 0
	for p := range t {
		for x < 2*maxLogit && squashed[x] < int32(p*16+8) {
			x++
		}
		t[p] = int32(x - maxLogit)
	}
	return t
}

// A slot is what one context remembers about one binary decision:
//
//	bits 31..16  the probability of a 1, less one half, signed
//	bits 15..8   how many bits it has seen, up to maxCount
//	bits  7..0   its history: the last bits seen, behind a leading 1; less one
//
// The zero slot has seen nothing.
type slot = uint32

const maxCount = 255

// nextHistory maps a bit and a slot's history to the history that follows.
var nextHistory = func() (t [2][256]uint32) {
	for bit := range t {
		for h := range 255 {
			next := uint32(h+1)<<1 | uint32(bit)
			if next > 255 {
				next = next&127 | 128
			}
			t[bit][h] = next - 1
		}
	}
	return t
}()

// rates is the share, in 1/32768, of its error that a slot corrects at each count.
var rates = func() (t [256]int32) {
	for n := range t {
		t[n] = int32(65536 / (2*n + 3))
	}
	return t
}()

// firstOutlook is the probability, in 1/2^22, of a 1 after each history,
// until a model has learnt better.
var firstOutlook = func() (t [256]int32) {
	for h := range 255 {
		seen := bits.Len(uint(h+1)) - 1
		ones := bits.OnesCount(uint(h+1)) - 1
		t[h] = int32((4*ones + 1) << 22 / (4*seen + 2))
	}
	return t
}()

// A bucket fills one cache line: a check, then a slot for each of the 15
// decisions in a nibble.
type bucket [16]slot

type flagEntry struct {
	check uint32
	slot  slot
}

type statistics struct {
	buckets []bucket
	flags   []flagEntry
	usage   uint32 // the bits of a slot or cell that grow with use
	salt    uint64 // counts the contexts of all models
	touched uint32 // keeps the compiler from dropping a prefetching load
}

func newStatistics(arena *offheap.Arena, tableBits int) statistics {
	return statistics{usage: 0xffff, buckets: offheap.Make[bucket](arena, 1<<(tableBits-6)), flags: offheap.Make[flagEntry](arena, 1<<(tableBits-5))}
}

// Forget empties the statistics, for models that have nothing in common with those so far.
func (s *statistics) Forget() {
	clear(s.buckets)
	clear(s.flags)
}

// bucket finds a context's bucket, or evicts the less used of two for it.
func (s *statistics) bucket(hash uint32) *bucket {
	i := uint64(hash) * uint64(len(s.buckets)) >> 32
	b := &s.buckets[i]
	if b[0] == hash {
		return b
	}
	other := &s.buckets[i^1]
	if other[0] == hash {
		return other
	}
	if other[1]&s.usage < b[1]&s.usage {
		b = other
	}
	*b = bucket{hash}
	return b
}

func (s *statistics) flag(hash uint32) *slot {
	e := &s.flags[uint64(hash)*uint64(len(s.flags))>>32]
	if e.check != hash {
		*e = flagEntry{check: hash}
	}
	return &e.slot
}

// Hash folds two values into one context.
func Hash(a, b uint64) uint64 {
	h := (a + 1) * 0x9e3779b97f4a7c15
	return (h ^ h>>29 ^ b) * 0xbf58476d1ce4e5b9
}
