package match

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"unsafe"

	"lodestar/internal/content/patch/offheap"
)

const (
	// The table has one place for each greedyStride bytes of the source, found by the greedyKey bytes there.
	greedyKey, greedyStride = 12, 8
	// keyTagBits of each key's hash lie beside its place, which spares most looks at the source.
	keyTagBits = 5
	// MostGreedy is the longest source that Greedy serves.
	MostGreedy = greedyStride << (32 - keyTagBits)
	// leastGreedy is the length of its shortest segment. Fewer bytes cost less as they are.
	leastGreedy = 20

	// An alignment scores one for each byte that fits and loses missCost for each other. It
	// ends where its score peaked, once that has fallen by giveUp.
	missCost, giveUp = 1, 48
	// A run of steady bytes that fit is passed without a look for anything better.
	steady = 8
	// Another alignment takes over if it fits margin more of the next horizon bytes.
	margin, horizon = 12, 96
	// A hasty search of a slice thins out sooner, and passes over lone misfits, once it has looked so many times.
	// A slice that needs fewer costs little time, and its few bytes could grow by a tenth.
	hastyAfter = 64 << 10
)

// Greedy aligns data[targetAt:] with the source before it, ten times as fast as a Finder and less well.
// It follows one alignment at a time, and knows one place for each key. hasty saves time where much has changed, for 2% more bytes. pause is called now and then.
func Greedy(data []byte, targetAt int, hints []Hint, hasty bool, pause func()) (segments []Segment) {
	if targetAt < leastGreedy {
		return nil
	}
	var arena offheap.Arena
	defer arena.Free()
	table := newKeyTable(&arena, data[:targetAt])
	parts := make([][]Segment, (len(data)-targetAt+sliceSize-1)/sliceSize)
	offheap.Each(len(parts), func(i int) {
		pause()
		start := targetAt + i*sliceSize
		f := follower{keyTable: table, data: data[:min(start+sliceSize, len(data))], floor: start, offset: -targetAt, patience: math.MaxInt}
		if hasty {
			f.patience = hastyAfter
		}
		f.hints = hints[max(0, sort.Search(len(hints), func(h int) bool { return hints[h].At > start })-1):]
		parts[i] = f.parse()
	})
	for _, part := range parts {
		for _, s := range part {
			if last := len(segments) - 1; last >= 0 && segments[last].From-segments[last].At == s.From-s.At && s.At-segments[last].End() < steady {
				segments[last].Len = s.End() - segments[last].At
			} else {
				segments = append(segments, s)
			}
		}
	}
	return segments
}

// keyTable finds a place in the source by the bytes there.
type keyTable struct {
	source  []byte
	entries []uint32
	shift   uint
}

func newKeyTable(arena *offheap.Arena, source []byte) keyTable {
	width := bits.Len(uint(len(source) / greedyStride))
	t := keyTable{source, offheap.Make[uint32](arena, 1<<width), uint(64 - width)}
	// Going backward leaves the first of equal keys, from which a repeat matches longest.
	// Each store would wait for memory, so a batch's entries are asked for together.
	const batch = 32
	var entries [batch]*uint32
	var addresses [batch]uintptr
	var values [batch]uint32
	for last := (len(source) - greedyKey) / greedyStride; last > 0; last -= batch {
		n := min(batch, last)
		for i := range n {
			entry, tag := t.slot(source[(last-i)*greedyStride:])
			entries[i], addresses[i], values[i] = entry, uintptr(unsafe.Pointer(entry)), uint32(last-i)<<keyTagBits|tag
		}
		offheap.PrefetchEach(addresses[:n])
		for i, entry := range entries[:n] {
			*entry = values[i]
		}
	}
	return t
}

func (t keyTable) slot(key []byte) (entry *uint32, tag uint32) {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key)^0x2545F4914F6CDD1D, binary.LittleEndian.Uint64(key[greedyKey-8:])^0xD6E8FEB86659FD93)
	hash := (high ^ low) * golden
	return &t.entries[hash>>(t.shift&63)], uint32(hash>>20) & (1<<keyTagBits - 1)
}

// follower parses one slice, which ends where data does.
type follower struct {
	keyTable
	data     []byte
	hints    []Hint
	segments []Segment
	// patience counts down the searches until it grows hasty.
	patience int
	// floor is where the last segment ended, or the slice begins.
	floor int
	// offset is that of the open segment, or else of the last long one.
	offset int
	// The open segment runs from start to end, where its score peaked. deficit is how far that has fallen since.
	open                bool
	start, end, deficit int
	// Before beatable it is not worth asking again whether the open segment could be beaten. The entries of positions before fetched are on their way.
	beatable, fetched int
}

func (f *follower) parse() []Segment {
	settled := f.offset
	for at, misses := f.floor, 0; at < len(f.data); {
		for ; len(f.hints) > 0 && f.hints[0].At <= at; f.hints = f.hints[1:] {
			settled = f.hints[0].From - f.hints[0].At
		}
		if f.open {
			if n := f.run(at, f.offset); n >= steady {
				f.gain(at, n)
				at, misses = at+n, 0
				if f.end-f.start >= 4*horizon {
					settled = f.offset
				}
				continue
			}
		}
		// Long stretches of new bytes are searched ever more sparsely. An odd step still meets every residue of the stride.
		step, thinned, tolerated := 1, misses>>9, 0
		if f.patience < 0 {
			thinned, tolerated = misses>>5, 3
		}
		if !f.open {
			step += 2 * min(thinned, 15)
		}
		if !f.open || f.deficit >= tolerated {
			f.patience--
			if offset, found := f.better(at, step, settled); found {
				f.switchTo(at, offset)
				continue
			}
		}
		if f.open {
			f.judge(at)
			at++
		} else {
			at, misses = at+step, misses+1
		}
	}
	f.close(f.end)
	return f.segments
}

// run is how many bytes fit from at on.
func (f *follower) run(at, offset int) int {
	if uint(at+offset) >= uint(len(f.source)) {
		return 0
	}
	return CommonPrefix(f.source[at+offset:], f.data[at:])
}

func (f *follower) fits(at, offset int) bool {
	return uint(at+offset) < uint(len(f.source)) && f.source[at+offset] == f.data[at]
}

func (f *follower) gain(at, n int) {
	f.deficit -= n
	if f.deficit <= 0 {
		f.end, f.deficit = at+n, 0
	}
}

// judge takes one byte into the open segment's score.
func (f *follower) judge(at int) {
	if f.fits(at, f.offset) {
		f.gain(at, 1)
	} else {
		f.deficit += missCost
		if f.deficit > giveUp || at+f.offset >= len(f.source) {
			f.close(f.end)
		}
	}
}

// better looks for an alignment that begins with steady bytes at at, and beats the open one. The next look is a step further on.
func (f *follower) better(at, step, settled int) (offset int, found bool) {
	const ahead = 8
	if at+ahead+greedyKey > len(f.data) {
		return 0, false
	}
	// Most misfits are a moved address in code that fits so well that nothing could beat it. A look at the table would wait for memory.
	if f.open && at >= f.beatable {
		room := horizon - margin - f.fitting(at, at+horizon, f.offset)
		if room < 0 {
			return 0, false
		}
		f.beatable = at + room + 1
		for early := at; early < at+ahead && early >= f.fetched; early++ {
			entry, _ := f.slot(f.data[early:])
			offheap.Prefetch(entry)
		}
	}
	f.fetched = at + ahead + 1
	key := binary.LittleEndian.Uint64(f.data[at:])
	if from := at + settled; from >= 0 && from+8 <= len(f.source) && binary.LittleEndian.Uint64(f.source[from:]) == key && f.beats(at, settled) {
		return settled, true
	}
	next, _ := f.slot(f.data[min(at+ahead*step, len(f.data)-greedyKey):])
	offheap.Prefetch(next)
	entry, tag := f.slot(f.data[at:])
	if *entry&(1<<keyTagBits-1) != tag {
		return 0, false
	}
	from := int(*entry>>keyTagBits) * greedyStride
	return from - at, binary.LittleEndian.Uint64(f.source[from:]) == key && f.beats(at, from-at)
}

func (f *follower) beats(at, offset int) bool {
	if !f.open {
		return f.fitting(at-greedyStride, at+2*leastGreedy, offset) >= 3*leastGreedy/2 || f.run(at, offset) >= greedyKey+greedyStride/2
	}
	return f.fitting(at, at+horizon, offset) >= f.fitting(at, at+horizon, f.offset)+margin
}

// fitting counts the bytes that fit between two positions, as far as whole words do.
func (f *follower) fitting(at, end, offset int) (count int) {
	const low7 = 0x7f7f7f7f7f7f7f7f
	for at, end = max(at, -offset), min(end, len(f.data), len(f.source)-offset); at+8 <= end; at += 8 {
		x := binary.LittleEndian.Uint64(f.data[at:]) ^ binary.LittleEndian.Uint64(f.source[at+offset:])
		count += 8 - bits.OnesCount64((x&low7+low7|x)&^low7)
	}
	return count
}

// switchTo opens a segment that holds at, and reaches back as far as it does better than the open one.
func (f *follower) switchTo(at, offset int) {
	start, floor := at, f.floor
	if f.open {
		floor = f.start
	}
	for back, lead, best, flat := at-1, 0, 0, 0; back >= max(floor, -offset) && lead > best-giveUp/2 && flat < horizon; back-- {
		theirs := 0
		if f.open && back < f.end {
			theirs = f.worth(back, f.offset)
		}
		lead, flat = lead+f.worth(back, offset)-theirs, flat+1
		if lead > best {
			start, best, flat = back, lead, 0
		}
	}
	f.close(min(f.end, start))
	f.open, f.offset, f.start, f.end, f.deficit = true, offset, start, at, 0
}

func (f *follower) worth(at, offset int) int {
	if f.fits(at, offset) {
		return 1
	}
	return -missCost
}

func (f *follower) close(end int) {
	if f.open && end-f.start >= leastGreedy {
		f.segments, f.floor = append(f.segments, Segment{f.start, f.start + f.offset, end - f.start}), end
	}
	f.open = false
}
