package lzma

import (
	"math/bits"

	"lodestar/internal/content/patch/offheap"
)

const (
	// An entry of a row is a position, below some bits of its hash.
	positionBits = 23
	positionMask = 1<<positionBits - 1
	// ways entries fill half a line of the cache.
	ways = 8
	// mostRowBits gives each table room for a quarter of a whole block's positions.
	mostRowBits = 18
	// keySize is how far the longest key reads. No match starts in a block's last bytes.
	keySize = 16
	// ahead is how many positions early a row is fetched from memory.
	ahead = 8
)

// CompressMemory is what Compress takes for its tables.
const CompressMemory = len(keys{})*ways*4<<mostRowBits + 1<<20

// A row has the latest places of some keys, the newest first.
type row [ways]uint32

// keys are the hashes of the next 4, 7 and 16 bytes. A common short key fills its row, and the longer ones then find what it lost.
type keys [3]uint64

// finder lists earlier places that a block's text resembles. A tree would find a few more,
// but each of its steps waits for memory, where rows can be fetched beforehand.
type finder struct {
	text  []byte
	rows  [len(keys{})][]row
	shift uint
	// pairs and triples have the last place of each two and three bytes.
	pairs, triples [1 << 16]uint32
	// entered counts the positions that are in the tables.
	entered int
	found   []found
}

// found is a match that is longer than any nearer one.
type found struct{ length, distance int32 }

func newFinder(arena *offheap.Arena, text []byte) *finder {
	rowBits := min(max(bits.Len(uint(len(text)))-3, 1), mostRowBits)
	f := &finder{text: text, shift: uint(64 - rowBits)}
	for i := range f.rows {
		f.rows[i] = offheap.Make[row](arena, 1<<rowBits)
	}
	return f
}

func (f *finder) keysAt(at int) keys {
	const prime = 0x9e3779b97f4a7c15
	first, second := le.Uint64(f.text[at:]), le.Uint64(f.text[at+8:])
	return keys{first << 32 * prime, first << 8 * prime, (bits.RotateLeft64(first*prime, 32) + second) * prime}
}

func tagOf(key uint64) uint32 { return uint32(key>>12) &^ positionMask }

func (f *finder) shortKeys(at int) (pair, triple *uint32) {
	word := le.Uint32(f.text[at:])
	return &f.pairs[uint16(word)], &f.triples[word<<8*0x9e3779b1>>16]
}

// enterUpTo puts positions in the tables.
func (f *finder) enterUpTo(end int) {
	for at := f.entered; at < end; at++ {
		if at+ahead+keySize <= len(f.text) {
			for i, key := range f.keysAt(at + ahead) {
				offheap.Prefetch(&f.rows[i][key>>f.shift])
			}
		}
		for i, key := range f.keysAt(at) {
			r := &f.rows[i][key>>f.shift]
			older := *(*[ways - 1]uint32)(r[:])
			*(*[ways - 1]uint32)(r[1:]), r[0] = older, tagOf(key)|uint32(at)
		}
		pair, triple := f.shortKeys(at)
		*pair, *triple = uint32(at), uint32(at)
	}
	f.entered = max(f.entered, end)
}

// find returns the matches at a position, the shortest first. They are good until the next call, which may not go back.
func (f *finder) find(at int) []found {
	f.found = f.found[:0]
	if at == 0 || at+keySize > len(f.text) {
		return nil
	}
	f.enterUpTo(at)
	text, best := f.text, 1
	limit := min(len(text)-at, maxLength)
	try := func(from int) {
		if best < limit && text[from+best] == text[at+best] {
			if length := common(text[from:], text[at:at+limit]); length > best {
				best, f.found = length, append(f.found, found{int32(length), int32(at - from)})
			}
		}
	}
	pair, triple := f.shortKeys(at)
	try(int(*pair))
	try(int(*triple))
	for i, key := range f.keysAt(at) {
		tag := tagOf(key)
		for _, entry := range &f.rows[i][key>>f.shift] {
			if entry^tag <= positionMask {
				try(int(entry & positionMask))
			}
		}
	}
	return f.found
}

// common counts the bytes that b starts with, as a does. a is no shorter.
func common(a, b []byte) (n int) {
	for ; n+8 <= len(b); n += 8 {
		if differ := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
