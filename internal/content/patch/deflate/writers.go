package deflate

import (
	"encoding/binary"
	"math"
	"sync"

	"lodestar/internal/content/patch/match"
)

// A writer makes the same choices of matches as a well-known compressor. They
// are spelt out here, not called, because a recipe must mean the same for ever.
type writer struct {
	family family
	// greedy takes each match at once. Otherwise it first looks for a longer one at the next byte.
	greedy bool
	// A match of good bytes shortens the next search; one of nice ends this one.
	good, nice int
	// patience is the length from which a lazy writer does not look for a
	// longer match, and above which a greedy one does not index inside it.
	patience int
	chain    int // how many earlier positions a search tries
}

type family uint8

const (
	zlib     family = iota // also gzip, Info-ZIP, Java, Python and the rest of its users
	zlibWide               // zlib with memLevel 9
	goFlate
	goSpeed // Go's BestSpeed
)

// writers are in the order to try. Recipes name them by index.
var writers = [...]writer{
	{zlib, false, 8, 128, 16, 128},        // level 6
	{goFlate, false, 0, 128, 16, 128},     // 6
	{family: goSpeed},                     // 1
	{zlib, false, 32, 258, 258, 4096},     // 9
	{goFlate, false, 0, 258, 258, 4096},   // 9
	{zlib, true, 4, 8, 4, 4},              // 1
	{zlib, true, 4, 16, 5, 8},             // 2
	{zlib, true, 4, 32, 6, 32},            // 3
	{zlib, false, 4, 16, 4, 16},           // 4
	{zlib, false, 8, 32, 16, 32},          // 5
	{zlib, false, 8, 128, 32, 256},        // 7
	{zlib, false, 32, 258, 128, 1024},     // 8
	{goFlate, true, 0, 16, 5, 8},          // 2
	{goFlate, true, 0, 32, 6, 32},         // 3
	{goFlate, false, 0, 16, 4, 16},        // 4
	{goFlate, false, 0, 32, 16, 32},       // 5
	{goFlate, false, 0, 128, 32, 256},     // 7
	{goFlate, false, 0, 258, 128, 1024},   // 8
	{zlibWide, false, 8, 128, 16, 128},    // 6
	{zlibWide, false, 32, 258, 258, 4096}, // 9
}

// text is a stretch of plain text with the window that precedes it.
type text struct {
	data  []byte
	start int   // where the stretch begins in data
	skip  int64 // the offset of data in the stream
	// speed is goSpeed's parse, if that had to be made in turn with the stretches before.
	speed []token
	// recent returns the last tokens before the stretch, once they are known. It may be nil.
	recent func() []token
}

// parse appends the tokens that the writer would choose for t.data[t.start:end].
func (w *writer) parse(tokens []token, t text, end int) []token {
	if w.family == goSpeed {
		if t.speed != nil {
			return append(tokens, t.speed...)
		}
		return new(speedTable).parse(tokens, t, end)
	}
	s := searchers.Get().(*searcher)
	defer searchers.Put(s)
	s.writer, s.text, s.least = *w, t, minMatch
	s.origin = s.used
	if s.origin > math.MaxInt32/2 {
		s.head, s.origin = [len(s.head)]int32{}, 0
	}
	s.used = s.origin + len(t.data)
	if w.family == goFlate {
		s.least = 4
	}
	if w.greedy {
		s.recall()
		return s.parseGreedy(tokens, t.start, end)
	}
	s.insertAll(0, t.start)
	return s.parseLazy(tokens, t.start, end)
}

// searcher finds matches through chains of positions that share a hash. Both tables hold positions plus one, plus origin.
type searcher struct {
	writer
	text
	least int // the shortest match
	// origin is above all that earlier texts left in the tables. Clearing those would take longer than to parse a jar's member.
	origin, used int
	head         [1 << 17]int32
	previous     [windowSize]int32
}

var searchers = sync.Pool{New: func() any { return new(searcher) }}

const goMultiplier = 0x1e35a7bd

// insert indexes a position, and returns the last one with the same hash, or -1.
func (s *searcher) insert(at int) int {
	if at+s.least > len(s.data) {
		return -1
	}
	var hash uint32
	switch b := s.data[at:]; s.family {
	case goFlate:
		hash = binary.BigEndian.Uint32(b) * goMultiplier >> 15
	case zlib:
		hash = (uint32(b[0])<<10 ^ uint32(b[1])<<5 ^ uint32(b[2])) & 0x7fff
	default:
		hash = (uint32(b[0])<<12 ^ uint32(b[1])<<6 ^ uint32(b[2])) & 0xffff
	}
	last := s.head[hash]
	s.head[hash], s.previous[uint(at)%windowSize] = int32(s.origin+at+1), last
	return int(last) - s.origin - 1
}

func (s *searcher) insertAll(from, to int) {
	if s.family == zlib && to+2 <= len(s.data) && from < to {
		hash, first := uint32(s.data[from])<<5^uint32(s.data[from+1]), s.origin+from+1
		for i, b := range s.data[from+2 : to+2] {
			hash = (hash<<5 ^ uint32(b)) & 0x7fff
			s.head[hash], s.previous[uint(from+i)%windowSize] = int32(first+i), s.head[hash]
		}
		return
	}
	for at := from; at < to; at++ {
		s.insert(at)
	}
}

// search returns the best match at at that is longer than beat, or literal.
func (s *searcher) search(at, end, candidate, beat int) token {
	const lookahead, farForShort = maxMatch + 4, 4096
	// floor is the earliest position in reach. zlib reaches one further with its first candidate, but never to 0.
	floor, tries := max(at-windowSize+lookahead+1, 1), s.chain
	firstFloor := max(floor-1, 1)
	if s.family == goFlate {
		slid := ((s.skip+int64(at)+lookahead-1)/windowSize - 1) * windowSize
		floor = max(at-windowSize, int(slid-s.skip), 0)
		firstFloor = floor
	} else if beat >= s.good {
		tries >>= 2
	}
	data, first := s.data, s.origin+1
	ahead := data[at:min(at+maxMatch, end)]
	best, longest := literal, max(beat, s.least-1)
	if candidate < firstFloor || longest >= len(ahead) {
		return literal
	}
	nice := min(s.nice, len(ahead))
	tail := binary.LittleEndian.Uint16(ahead[longest-1:])
	for {
		if binary.LittleEndian.Uint16(data[candidate+longest-1:]) == tail {
			n := match.CommonPrefix(data[candidate:], ahead)
			if n > longest && (s.family != goFlate || n > s.least || at-candidate <= farForShort) {
				best, longest = matchToken(n, at-candidate), n
				if n >= nice {
					break
				}
				tail = binary.LittleEndian.Uint16(ahead[longest-1:])
			}
		}
		next := int(s.previous[uint(candidate)%windowSize]) - first
		tries--
		if tries == 0 || next < floor || next >= candidate {
			break
		}
		candidate = next
	}
	if !s.greedy && best.length() == minMatch && best.distance() > farForShort {
		return literal
	}
	return best
}

// recall indexes what a greedy writer had by the start of the stretch, which depends on its earlier choices.
func (s *searcher) recall() {
	var recent []token
	if s.recent != nil {
		recent = s.recent()
	}
	at := s.start
	for _, t := range recent {
		at -= t.length()
	}
	s.insertAll(0, at)
	for _, t := range recent {
		indexed := t.length()
		if indexed > s.patience {
			indexed = 1
		}
		s.insertAll(max(at, 0), at+indexed)
		at += t.length()
	}
}

func (s *searcher) parseGreedy(tokens []token, at, end int) []token {
	for at < end {
		t := s.search(at, end, s.insert(at), 0)
		tokens = append(tokens, t)
		if t.length() <= s.patience {
			s.insertAll(at+1, at+t.length())
		}
		at += t.length()
	}
	return tokens
}

func (s *searcher) parseLazy(tokens []token, at, end int) []token {
	for at < end {
		t := s.search(at, end, s.insert(at), 0)
		indexed := at + 1
		for t != literal && t.length() < s.patience {
			better := s.search(at+1, end, s.insert(at+1), t.length())
			indexed++
			if better == literal {
				break
			}
			tokens, t = append(tokens, literal), better
			at++
		}
		tokens = append(tokens, t)
		at += t.length()
		s.insertAll(indexed, at)
	}
	return tokens
}

// speedTable holds the last position, plus one, of each hash of four bytes.
// Its state never settles after a different start, so no replay can recover it.
type speedTable struct {
	positions [1 << 14]int32
	skip      int64 // the offset in the stream that they count from
}

func (table *speedTable) parse(tokens []token, t text, end int) []token {
	if moved := int32(min(t.skip-table.skip, maxSegment+windowSize)); moved > 0 {
		for i, position := range table.positions {
			table.positions[i] = max(position-moved, 0)
		}
	}
	table.skip = t.skip
	for at := t.start; at < end; at += maxStored {
		tokens = table.parseBlock(tokens, t.data[:min(at+maxStored, end)], at)
	}
	return tokens
}

// follow parses the next stretch of a stream.
func (table *speedTable) follow(t *text) {
	t.speed = table.parse(make([]token, 0, (len(t.data)-t.start)/3), *t, len(t.data))
}

// exchange indexes a position, and returns the distance to the last one if it holds the same four bytes.
func (table *speedTable) exchange(data []byte, at int) (distance int) {
	word := binary.LittleEndian.Uint32(data[at:])
	entry := &table.positions[word*goMultiplier>>18]
	last := int(*entry) - 1
	*entry = int32(at + 1)
	if last < 0 || at-last > windowSize || binary.LittleEndian.Uint32(data[last:]) != word {
		return 0
	}
	return at - last
}

// parseBlock parses data[at:] as Snappy does: it probes ever more sparsely until it finds a match.
func (table *speedTable) parseBlock(tokens []token, data []byte, at int) []token {
	const margin = 15
	limit, done := len(data)-margin, at
	for misses := 32; at+misses/32 <= limit; {
		distance := table.exchange(data, at)
		if distance == 0 {
			at, misses = at+misses/32, misses+misses/32
			continue
		}
		for ; done < at; done++ {
			tokens = append(tokens, literal)
		}
		for distance != 0 {
			n := match.CommonPrefix(data[at-distance:], data[at:min(at+maxMatch, len(data))])
			tokens = append(tokens, matchToken(n, distance))
			at += n
			if at >= limit {
				break
			}
			table.exchange(data, at-1)
			distance = table.exchange(data, at)
		}
		done, at, misses = at, at+1, 32
	}
	for ; done < len(data); done++ {
		tokens = append(tokens, literal)
	}
	return tokens
}
