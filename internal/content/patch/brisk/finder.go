package brisk

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

const (
	// An entry of a table is a position, and below it some more bits of its hash. Those spare nearly
	// every look at bytes that do not match, which are seldom in the cache.
	positionBits, tagBits = 23, 32 - positionBits
	tagMask               = 1<<tagBits - 1
	longBits, shortBits   = 17, 15

	leastMatch = 4
	// margin is how far from a block's end the search stops, so that it may read whole words.
	margin = 24
	// The search moves one byte faster for each 1<<patience that have not matched.
	patience = 7
)

// sequence is some literals, and then a match. offset is as the format has it: 1 to 3 name a recent one.
type sequence struct{ literals, length, offset uint32 }

// finder looks for matches by two tables, of the last place that had each hash of eight bytes, and of five.
type finder struct {
	long      [1 << longBits]uint32
	short     [1 << shortBits]uint32
	recent    [3]int
	literals  [blockSize + margin]byte
	sequences [blockSize / leastMatch]sequence
}

// firstRecent are the offsets that a frame begins with.
var firstRecent = [3]int{1, 4, 8}

func (f *finder) reset() {
	clear(f.long[:])
	clear(f.short[:])
	f.recent = firstRecent
}

// text is read without checks of its bounds.
type text struct{ start unsafe.Pointer }

func (t text) word(at int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(t.start, at))[:])
}

func (t text) half(at int) uint32 {
	return binary.LittleEndian.Uint32((*[4]byte)(unsafe.Add(t.start, at))[:])
}

func (t text) byte(at int) byte { return *(*byte)(unsafe.Add(t.start, at)) }

// reach is where the bytes from at on stop being those of offset before. It looks no further than limit+8.
func (t text) reach(at, offset, limit int) int {
	for ; at < limit; at += 8 {
		if differ := t.word(at) ^ t.word(at-offset); differ != 0 {
			return at + bits.TrailingZeros64(differ)>>3
		}
	}
	return at
}

func hashLong(word uint64) uint32 {
	return uint32(word * 0xCF1BBCDCB7A56463 >> (64 - longBits - tagBits))
}
func hashShort(word uint64) uint32 {
	return uint32(word * (0x9E3779B185EBCA87 << 24 & (1<<64 - 1)) >> (64 - shortBits - tagBits))
}

func entry(at int, hash uint32) uint32 { return uint32(at)<<tagBits | hash&tagMask }

func (f *finder) noteLong(t text, at int) {
	hash := hashLong(t.word(at))
	f.long[hash>>tagBits] = entry(at, hash)
}

func (f *finder) noteShort(t text, at int) {
	hash := hashShort(t.word(at))
	f.short[hash>>tagBits] = entry(at, hash)
}

// find parses a block. Every position in the tables is before the one at hand, and no recent offset reaches past the start.
func (f *finder) find(data []byte, from, to int) ([]byte, []sequence) {
	t, limit := text{unsafe.Pointer(unsafe.SliceData(data))}, to-margin
	anchor, literals, count := from, 0, 0
	for at := max(from, firstRecent[2]); at < limit; {
		found, offset := f.next(t, at, anchor, limit)
		if offset == 0 {
			break
		}
		end := t.reach(found+leastMatch, offset, to-8)
		at = found
		for at > anchor && at > offset && t.byte(at-1) == t.byte(at-1-offset) {
			at--
		}
		if at-anchor <= 16 {
			*(*[16]byte)(f.literals[literals:]) = *(*[16]byte)(unsafe.Add(t.start, anchor))
		} else {
			copy(f.literals[literals:], data[anchor:at])
		}
		f.sequences[count] = sequence{uint32(at - anchor), uint32(end - at), f.name(offset, at == anchor)}
		literals, count, at, anchor = literals+at-anchor, count+1, end, end
		if at >= limit {
			break
		}
		f.noteLong(t, found+2)
		f.noteShort(t, found+2)
		f.noteLong(t, at-2)
		f.noteShort(t, at-1)
	}
	literals += copy(f.literals[literals:], data[anchor:to])
	return f.literals[:literals], f.sequences[:count]
}

// next finds a match of at least leastMatch bytes, or gives no offset.
func (f *finder) next(t text, at, anchor, limit int) (start, offset int) {
	if at == anchor && t.half(at) == t.half(at-f.recent[1]) {
		return at, f.recent[1]
	}
	for last := f.recent[0]; at < limit; at += 1 + (at-anchor)>>patience {
		word := t.word(at)
		long, short := hashLong(word), hashShort(word)
		far, near := f.long[long>>tagBits], f.short[short>>tagBits]
		f.long[long>>tagBits], f.short[short>>tagBits] = entry(at, long), entry(at, short)
		if uint32(word>>8) == t.half(at+1-last) {
			return at + 1, last
		}
		if (far^long)&tagMask == 0 && t.word(int(far>>tagBits)) == word {
			return at, at - int(far>>tagBits)
		}
		if (near^short)&tagMask == 0 && t.half(int(near>>tagBits)) == uint32(word) {
			word = t.word(at + 1)
			long = hashLong(word)
			far, f.long[long>>tagBits] = f.long[long>>tagBits], entry(at+1, long)
			if (far^long)&tagMask == 0 && t.word(int(far>>tagBits)) == word {
				return at + 1, at + 1 - int(far>>tagBits)
			}
			return at, at - int(near>>tagBits)
		}
	}
	return at, 0
}

// name gives an offset as the format has it, and makes it the most recent. Straight after a match, the names move down by one.
func (f *finder) name(offset int, abutting bool) uint32 {
	r, first := &f.recent, uint32(1)
	if abutting {
		first = 0
	}
	switch {
	case offset == r[0] && !abutting:
		return 1
	case offset == r[1]:
		r[0], r[1] = offset, r[0]
		return first + 1
	case offset == r[2]:
		r[0], r[1], r[2] = offset, r[0], r[1]
		return first + 2
	}
	r[0], r[1], r[2] = offset, r[0], r[1]
	return uint32(offset) + 3
}
