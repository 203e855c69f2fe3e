package match

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"lodestar/internal/content/patch/offheap"
)

const (
	lanes = 8
	// memory is how far back a newly found alignment may start.
	memory = 256
	never  = 1 << 29
	// After hurryAfter steps, so much of a slice is new that a careful search would take too long.
	hurryAfter = sliceSize / 3
	// compared is how many bytes of each candidate a search looks at.
	compared = 256
	// A run of longRun equal bytes copies itself. A search would find only shorter runs, of which there are many.
	longRun = 1024
	// widestGap is the most random bytes between two searches.
	widestGap = 2048

	// Costs, in quarters of a bit: of going back to a recent alignment, of each
	// bit in the distance to a new one, of counting that from an earlier one, and of starting literals.
	returnCost, distanceBitCost, rankCost, literalRunCost = 12, 10, 6, 20
	// A candidate is followed until it has lost giveUpCost.
	giveUpCost = 240
	// While the cheapest path fits, the search waits until it is foresight bytes from a mismatch.
	foresight = 2
	// An instruction or two that come or go shift an alignment by up to slip.
	slip = 48
)

// A path is the cheapest known way to code the target up to the current
// position, among those that end in one alignment.
type path struct {
	cost int
	// offset leads from a target position to its source. Zero means literals.
	offset int
	start  int // where the open segment starts
	before int // the cost at start
	closed int // the newest closed segment, as an index into parser.closed plus one
}

// A lane follows one alignment.
type lane struct {
	path
	missed  bool // the previous byte differed
	led     bool // it has been the cheapest path, so returning to it costs less
	lastUse int  // when it was found or last led
}

type closedSegment struct {
	Segment
	previous int
}

// parser runs the Viterbi algorithm over a few alignments at a time, and
// leaps over the stretches where the cheapest of them matches exactly.
type parser struct {
	*Finder
	Options      // its own copy
	floor   int  // the target before this cannot be copied
	touched byte // keeps the compiler from dropping a prefetching load

	lanes   []lane
	literal path
	best    path
	// history holds best at each of the last positions from historyFrom on.
	history     [memory]path
	historyFrom int
	lastOffset  int // of the newest alignment that led
	lastLed     int
	// ledOffset is that of the last lane to be cheapest, and leaders those of the last that stayed so, each far from the others.
	ledOffset int
	leaders   [4]int
	closed    []closedSegment
}

func (p *parser) parse(start, end int) []Segment {
	p.historyFrom, p.lastLed = start, start
	p.lastOffset = -p.targetAt
	hint, _ := slices.BinarySearchFunc(p.Hints, start+1, func(h Hint, at int) int { return h.At - at })
	hint = max(hint-1, 0)
	looked, steps, pricedTo, stepped := start, 0, start, start
	for at := start; at < end; {
		if at >= pricedTo && p.PricesAt != nil {
			p.Prices, pricedTo = p.PricesAt(at)
		}
		p.history[at%memory] = p.best
		for ; hint < len(p.Hints) && p.Hints[hint].At <= at; hint++ {
			p.lastOffset = p.Hints[hint].From - p.Hints[hint].At
			p.admit(p.lastOffset, at, at)
		}
		if at%64 == 0 && at > p.floor && at+longRun <= end && CommonPrefix(p.data[at-1:], p.data[at:at+longRun]) == longRun {
			p.admit(-1, at, at)
		}
		if p.best.offset != 0 {
			if run := CommonPrefix(p.data[at+p.best.offset:], p.data[at:end]); run >= p.Leap {
				p.leap(at, run)
				at += run
				continue
			} else if run > foresight {
				looked = max(looked, at+run-foresight+p.Stride) // admit reaches back over the run
			}
		}
		if at-p.lastLed > memory {
			// Nothing has fitted for a while: search in bursts, and let admit reach back.
			offset, foundAt := p.search(at, at+p.Stride, at)
			if offset == 0 && p.Random && p.resembles(p.lastOffset, at, end) {
				offset, foundAt = p.lastOffset, at
			}
			if offset == 0 {
				at = p.drift(at, min(end-at, p.Stride+p.gap(at-p.lastLed)))
				continue
			}
			if p.Random {
				at = p.rewind(offset, at, max(stepped, p.historyFrom))
			}
			p.admit(offset, at, foundAt)
		} else if upTo := at + p.Stride; looked < upTo {
			if offset, foundAt := p.search(max(looked, at), upTo, at); offset != 0 {
				p.admit(offset, at, foundAt)
			}
			// In a hurry, an alignment that has long held, though never exactly, is questioned only now and then.
			looked = upTo
			if steps > hurryAfter && at-p.historyFrom > hurryAfter/64 && p.best.offset != 0 && at%64 >= 8 {
				looked = (at | 63) + 1
			}
		}
		steps++
		if steps == hurryAfter {
			p.Leap, p.Tries = min(p.Leap, 16), min(p.Tries, 4)
		}
		p.step(at)
		at++
		stepped = at
	}
	var segments []Segment
	for i := p.close(p.best, end); i > 0; i = p.closed[i-1].previous {
		segments = append(segments, p.closed[i-1].Segment)
	}
	slices.Reverse(segments)
	return segments
}

// close ends a path's open segment, and returns what a path that goes on from there has closed.
func (p *parser) close(from path, at int) int {
	if from.offset == 0 || from.start == at {
		return from.closed
	}
	s := closedSegment{Segment{from.start, from.start + from.offset, at - from.start}, from.closed}
	if n := len(p.closed); n == 0 || p.closed[n-1] != s {
		p.closed = append(p.closed, s)
	}
	return len(p.closed)
}

// switchCost estimates what it costs to start a segment in a lane.
func (p *parser) switchCost(l *lane) int {
	if l.led {
		return p.Switch + returnCost
	}
	return p.Switch + p.distanceCost(l.offset)
}

func (p *parser) distanceCost(offset int) int {
	d := offset - p.lastOffset
	cost := distanceBitCost*bits.Len(uint(max(d, -d))) + rankCost
	for i, led := range p.leaders {
		d = offset - led
		cost = min(cost, distanceBitCost*bits.Len(uint(max(d, -d)))+rankCost*min(i, 2))
	}
	return cost
}

// step advances every path over the byte at at.
func (p *parser) step(at int) {
	from := p.best
	if from.offset != 0 && from.cost+literalRunCost < p.literal.cost {
		p.literal = path{cost: from.cost + literalRunCost, closed: p.close(from, at)}
	}
	p.literal.cost += p.Literal
	best, leader := &p.literal, -1
	for i := range p.lanes {
		l := &p.lanes[i]
		switch {
		case p.data[at+l.offset] == p.data[at]:
			if l.cost > from.cost+p.Switch {
				if cost := from.cost + p.switchCost(l); cost < l.cost {
					l.path = path{cost, l.offset, at, from.cost, p.close(from, at)}
				}
			}
			l.missed = false
		case l.missed:
			l.cost += p.MissAgain
		default:
			l.cost += p.Miss
			l.missed = true
		}
		if l.cost < best.cost {
			best, leader = &l.path, i
		}
	}
	p.best = *best
	if leader >= 0 {
		p.lanes[leader].lastUse = at
		p.lastLed, p.ledOffset = at, best.offset
		if d := best.offset - p.leaders[0]; d != 0 && at-best.start >= 16 {
			i := slices.IndexFunc(p.leaders[:3], func(led int) bool { return max(led-best.offset, best.offset-led) < 256 }) & 3
			copy(p.leaders[1:], p.leaders[:i])
			p.leaders[0] = best.offset
		}
	}
}

// leap advances over run bytes that the best path matches exactly.
func (p *parser) leap(at, run int) {
	for i := range p.lanes {
		l := &p.lanes[i]
		l.missed = false
		switch {
		case l.offset == p.best.offset:
			l.led, l.lastUse = true, at+run
		case l.cost >= never || CommonPrefix(p.data[at+l.offset:], p.data[at:at+run]) < run:
			l.cost = never
		}
	}
	p.literal.cost = never
	p.lastOffset, p.lastLed, p.historyFrom = p.best.offset, at+run, at+run
}

// gap is how far apart the searches are, once nothing has fitted for so many bytes.
func (p *parser) gap(unfitted int) int {
	if p.Random {
		return min(unfitted/8, widestGap)
	}
	return min(unfitted/memory, memory/4)
}

// resembles reports whether most of the next bytes fit an alignment. A sparse
// search would seldom find one that holds everywhere but never exactly.
func (p *parser) resembles(offset, at, end int) bool {
	const looked = 64
	if offset == 0 || at+offset < 0 || at+looked > end {
		return false
	}
	same := 0
	for q := at; q < at+looked; q++ {
		if p.data[q+offset] == p.data[q] {
			same++
		}
	}
	return same > looked*3/4
}

// rewind takes back the drift, as far as limit, over the bytes that an alignment matches exactly.
func (p *parser) rewind(offset, at, limit int) int {
	from := at
	for from > max(limit, -offset) && p.data[from-1+offset] == p.data[from-1] {
		from--
	}
	if at-from < memory/2 {
		return at // admit reaches that far
	}
	p.literal.cost -= (at - from) * p.Literal
	p.best, p.history[from%memory], p.historyFrom, p.lastLed = p.literal, p.literal, from, from
	return from
}

// drift advances over n bytes as literals.
func (p *parser) drift(at, n int) int {
	p.literal = path{cost: p.best.cost, closed: p.close(p.best, at)}
	for i := range p.lanes {
		p.lanes[i].cost = never
	}
	forgotten := max(0, n-memory)
	p.literal.cost += forgotten * p.Literal
	for i := forgotten; i < n; i++ {
		p.history[(at+i)%memory] = p.literal
		p.literal.cost += p.Literal
	}
	p.best = p.literal
	return at + n
}

// search looks up the strings at from to upTo, and returns the most promising
// alignment, or zero, and where it was found.
func (p *parser) search(from, upTo, at int) (bestOffset, bestAt int) {
	bestGain := p.Switch / 2
	for q := from; q < min(upTo, len(p.data)-longKey); q++ {
		p.foresee(q)
		ahead := p.data[q:min(q+compared, len(p.data))]
		key, hash := binary.LittleEndian.Uint64(ahead), hashShort(ahead)
		own := entryOf(q, hash)
		try := func(source int) {
			if source >= q || at+source-q < 0 || source >= p.targetAt && source < p.floor || binary.LittleEndian.Uint64(p.data[source:]) != key {
				return
			}
			gain := p.worth(p.data[source:], ahead)
			if gain > bestGain {
				gain -= p.distanceCost(source - q)
			}
			if gain > bestGain {
				bestGain, bestOffset, bestAt = gain, source-q, q
			}
		}
		tryAll := func(entries []entry) {
			for _, e := range entries {
				if e.mayEqual(own) {
					p.touched += p.data[e.position()]
				}
			}
			for _, e := range entries {
				if e.mayEqual(own) {
					try(e.position())
				}
			}
		}
		bucket := p.index.bucket(hash)
		if len(bucket) > 2*p.Tries {
			// An empty slot stands for position 0, whatever its tag.
			if first := p.index.first[hashLong(ahead)>>p.index.longShift]; first == 0 || first.mayEqual(own) {
				try(first.position())
			}
			self := below(bucket, q)
			tryAll(bucket[max(self-p.Tries/4, 0):self])
			expected := below(bucket[:self], q+p.lastOffset)
			bucket = bucket[max(expected-p.Tries, 0):min(expected+p.Tries, self)]
		}
		tryAll(bucket)
	}
	if offset := p.slipped(from, at, bestGain); offset != 0 {
		return offset, from
	}
	return bestOffset, bestAt
}

// slipped looks beside the last alignment, once that fails, for one that gains more than least. The index
// would miss it where no eight bytes in a row are the same.
func (p *parser) slipped(from, at, least int) (offset int) {
	base := cmp.Or(p.best.offset, p.ledOffset)
	if base == 0 || p.Random || p.Tries < 8 || from+compared > len(p.data) {
		return 0
	}
	ahead := p.data[from : from+compared]
	if p.best.offset != 0 && CommonPrefix(p.data[from+base:], ahead[:shortKey]) == shortKey {
		return 0
	}
	for source := max(from+base-slip, from-at); source < min(from+base+slip, from); source++ {
		if p.data[source] != ahead[0] || p.data[source+1] != ahead[1] || source == from+base || source >= p.targetAt && source < p.floor {
			continue
		}
		if gain := p.worth(p.data[source:], ahead) - p.distanceCost(source-from); gain > least {
			least, offset = gain, source-from
		}
	}
	return offset
}

// worth is about what an alignment would save over literals, up to where that is most.
func (p *parser) worth(source, target []byte) (most int) {
	const low7 = 0x7f7f7f7f7f7f7f7f
	for i, saved := 0, 0; i+8 <= len(target) && saved > most-giveUpCost; i += 8 {
		x := binary.LittleEndian.Uint64(source[i:]) ^ binary.LittleEndian.Uint64(target[i:])
		most = max(most, saved+bits.TrailingZeros64(x)/8*p.Literal)
		saved += 8*p.Literal - bits.OnesCount64((x&low7+low7|x)&^low7)*(p.Miss+p.Literal)
	}
	return most
}

// foresee starts to load what the searches a little after a position will read. Most
// searches are followed by the next, and would otherwise wait for memory three times each.
func (p *parser) foresee(at int) {
	const near, far = 4, 8
	if at+far+longKey > len(p.data) {
		return
	}
	x := p.index
	offheap.Prefetch(&x.starts[hashShort(p.data[at+far:])>>x.shortShift])
	offheap.Prefetch(&x.first[hashLong(p.data[at+near:])>>x.longShift])
	if start := int(x.starts[hashShort(p.data[at+near:])>>x.shortShift]); start < len(x.positions) {
		offheap.Prefetch(&x.positions[start])
	}
}

// admit gives an alignment a lane, and starts it at the best point up to at.
func (p *parser) admit(offset, at, foundAt int) {
	i := slices.IndexFunc(p.lanes, func(l lane) bool { return l.offset == offset })
	switch {
	case i >= 0 && p.lanes[i].cost < never:
		return
	case i >= 0:
	case len(p.lanes) < lanes:
		i = len(p.lanes)
		p.lanes = append(p.lanes, lane{})
	default:
		i = p.victim(at)
		p.lanes[i] = lane{}
	}
	l := &p.lanes[i]
	l.offset, l.lastUse, l.missed = offset, foundAt, false
	entry := p.switchCost(l)

	start, cost, walked := at, p.best.cost, int(0)
	q, missed := at-1, false
	for ; q >= max(p.historyFrom, at-memory+1, -offset); q-- {
		switch {
		case p.data[q+offset] == p.data[q]:
			missed = false
		case missed:
			walked += p.MissAgain
		default:
			walked += p.Miss
			missed = true
		}
		if total := p.history[q%memory].cost + walked; total <= cost {
			start, cost = q, total
		} else if total > cost+4*p.Miss {
			break
		}
	}
	from := p.history[start%memory]
	// If it also fits all of the segment that it follows, it replaces that segment.
	const maxTakeover = 1 << 12
	if n := start - from.start; from.offset != 0 && n <= maxTakeover && from.start+offset >= 0 &&
		CommonPrefix(p.data[from.start+offset:], p.data[from.start:start]) == n {
		l.path = path{cost - from.cost + from.before + entry, offset, from.start, from.before, from.closed}
		return
	}
	l.path = path{cost + entry, offset, start, from.cost, p.close(from, start)}
}

// victim picks the lane to give up. One that has led lasts longer.
func (p *parser) victim(at int) int {
	victim, worst := 0, int(-never)
	for i, l := range p.lanes {
		age := at - l.lastUse
		if l.led {
			age /= 64
		}
		if age > worst && l.offset != p.best.offset {
			victim, worst = i, age
		}
	}
	return victim
}
