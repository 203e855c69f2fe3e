package derive

import (
	"bytes"
	"slices"
	"sort"

	"lodestar/internal/content/patch/exe"
)

// jumpReach is the distance of the longest jump that is withheld. A longer one most likely leaves its function.
const jumpReach = 1<<15 - 1

// jumps are those of a program whose distances were zeroed.
type jumps struct {
	places    []exe.Jump
	distances []int16
}

func (p *program) withholdJumps() (j jumps) {
	code := p.Code.Of(p.file)
	if bytes.Count(code, []byte{0}) < len(code)/128 {
		return j // It is packed, and zeros would only keep it from passing as random bytes.
	}
	j.places = exe.Jumps(code, p.ARM, jumpReach)
	j.distances = make([]int16, len(j.places))
	for i, jump := range j.places {
		j.distances[i] = int16(jump.Read(code, jump.At()))
		jump.Add(code, -int(j.distances[i]))
	}
	return j
}

func (p *program) restoreJumps() {
	for i, jump := range p.withheld.jumps.places {
		jump.Add(p.Code.Of(p.file), int(p.withheld.jumps.distances[i]))
	}
	p.withheld.jumps = jumps{}
}

// jumpCoder codes where jumps lead: first those that lead where they did before, and then the rest, which
// are likely to lead where others do, or to code that nothing else reaches.
type jumpCoder struct {
	*job
	text   []byte
	places []exe.Jump
	states []jumpState
	// The listing serves the jumps before until. labels describes, for each instruction, the last jump that led there.
	until  int
	labels []int32
	// open counts the unsettled jumps before each instruction.
	open []int32
	// recent are the places that the last long jumps led to, and ways has four bits for how each of the last was found.
	recent [6]int
	ways   int
	asked  []int

	topics struct{ derived, foreseen, way, here, beyond topic }
}

type jumpState uint8

const (
	unforeseen jumpState = iota
	misforeseen
	settled
)

func (c *jumpCoder) code() error {
	truth := c.p.withheld.jumps
	c.text = c.p.Code.Of(c.p.file)
	if len(c.text) == 0 || !c.flag(&c.topics.derived, truth.places != nil, 0) {
		return nil
	}
	c.places = truth.places
	if c.Decoding() {
		c.places = exe.Jumps(c.text, c.p.ARM, 0)
		truth.distances = make([]int16, len(c.places))
	}
	c.states, c.until = make([]jumpState, len(c.places)), 0
	for pass := range 2 {
		for i, jump := range c.places {
			if c.states[i] == unforeseen {
				c.states[i] = c.codeForeseen(jump, int(truth.distances[i]), pass)
			} else if c.states[i] == settled {
				c.noteRecent(jump)
				continue
			}
			if pass == 1 {
				c.codeLead(i, int(truth.distances[i]))
			}
			if err := c.check(); err != nil {
				return err
			}
		}
	}
	return nil
}

// foresee returns where a jump would lead if it led to the same code as its original, which led to the position old.
func (c *jumpCoder) foresee(jump exe.Jump) (distance, old int, within bool) {
	start := c.p.at + c.p.Code.Start
	s := c.segmentAt(start + jump.At())
	shift := s.From - s.At
	if s.At > start+jump.At() {
		return 0, 0, false
	}
	distance = jump.Read(c.data, start+jump.At()+shift)
	if distance == 0 {
		return 0, 0, false
	}
	old = start + jump.Origin() + shift + distance
	within = old >= s.From && old < s.From+s.Len
	if within {
		return distance, old, true
	}
	if to := c.nearby(old, start+jump.At()); to != none {
		return to - start - jump.Origin(), old, false
	}
	return 0, old, false
}

// codeForeseen codes whether a jump leads where it is foreseen to.
func (c *jumpCoder) codeForeseen(jump exe.Jump, want, pass int) jumpState {
	distance, _, within := c.foresee(jump)
	if distance == 0 || max(distance, -distance) > jumpReach || jump.Form() == 0 && distance != int(int8(distance)) {
		return unforeseen
	}
	t, start := &c.topics.foreseen, c.p.at+c.p.Code.Start
	own, to := c.segmentAt(start+jump.At()), start+jump.Origin()+distance
	right := c.gated(t, want == distance, key(bit(within), rough(own.Len), rough(min(own.End()-to, to-own.At))), func() bool {
		there, set := c.segmentAt(to), mask(within, jump.Form() == 0, own.From >= c.targetAt, distance < 0)
		return c.flag(t, want == distance, set, key(set, rough(own.Len), rough(there.Len)), key(set, rough(to-there.At), rough(there.End()-to)), key(set, rough(distance), t.history&3),
			key(set, rough(start+jump.At()-own.At), rough(own.End()-start-jump.End())), key(set, wordAt(c.data, to-4)), key(set, wordAt(c.text, jump.At()-4)>>8, wordAt(c.data, to)&0xffffff),
			key(set, rough(there.From-there.At-own.From+own.At), pass))
	})
	if !right {
		return misforeseen
	}
	jump.Add(c.text, distance)
	return settled
}

func (c *jumpCoder) noteRecent(jump exe.Jump) {
	if distance := jump.Read(c.text, jump.At()); !isShort(distance) {
		promote(c.recent[:], slices.Index(c.recent[:], jump.Origin()+distance), jump.Origin()+distance)
	}
}

func isShort(distance int) bool { return distance == int(int8(distance)) }

// listAround lists the code that the jumps from the i'th on can reach, for a stretch of them.
func (c *jumpCoder) listAround(i int) {
	const stretch = 192 << 10
	at := c.places[i].At()
	// An instruction surely starts where a jump ends.
	first, start := sort.Search(i, func(k int) bool { return c.places[k].End() > at-jumpReach }), max(at-2*jumpReach, 0)&^3
	if first > 0 {
		start = max(start, c.places[first-1].End())
	}
	c.until = at + stretch
	l := c.list(c.p.Code.Start+start, min(c.until+jumpReach+16, len(c.text))-start)
	c.labels, c.open = append(c.labels[:0], make([]int32, len(l))...), c.open[:0]
	open := int32(0)
	for k, in := range l {
		for ; first < len(c.places) && c.places[first].At() < start+int(in.at); first++ {
			open += int32(bit(c.states[first] != settled))
		}
		c.open = append(c.open, open)
		if (in.flow == branch || in.flow == jump) && in.target != l[k+1].at && in.target != in.at {
			c.label(k, l.index(int(in.target)))
		}
	}
}

// label notes that one instruction leads to another.
func (c *jumpCoder) label(from, to int) {
	if to >= 0 {
		c.labels[to] = c.describe(from)
	}
}

func (c *jumpCoder) describe(i int) int32 {
	return int32(key(c.listing.near(i).condition(c.p.ARM), c.listing.near(i-1).operation())>>32) | 1
}

// The classes of the instructions that a jump may lead to.
const (
	labelled  = iota
	unreached // nothing else leads to it
	afterCall
	amid
	// These are other ways to find one.
	anyClass
	noClass
	likelyWay
)

func (c *jumpCoder) class(i int) int {
	l := c.listing
	if c.labels[i] != 0 {
		return labelled
	} else if l[i].flow == idle {
		return amid
	}
	for k := 1; k < 4 && l.near(i-1).flow == idle && c.labels[i-1] == 0; k++ {
		i--
	}
	return [...]int{onward: amid, branch: amid, call: afterCall, jump: unreached, stop: unreached, idle: afterCall}[l.near(i-1).flow]
}

// A lead is the search for where one jump leads, in indexes of the listing.
type lead struct {
	from, want int
	form       int
	// near is about the place that it leads to, or none.
	near int
}

// codeLead codes where the i'th jump leads, unless that is settled.
func (c *jumpCoder) codeLead(i, want int) {
	jump := c.places[i]
	defer c.noteRecent(jump)
	if jump.At() >= c.until {
		if c.states[i] == settled {
			return
		}
		c.listAround(i)
	}
	l, offset := c.listing, c.listed-c.p.Code.Start
	origin := jump.Origin() - offset
	s := lead{from: l.index(jump.End()-offset) - 1, want: l.index(origin + want), form: jump.Form(), near: none}
	if c.states[i] == settled {
		c.label(s.from, l.index(origin+jump.Read(c.text, jump.At())))
		return
	}
	foreseen, old, _ := c.foresee(jump)
	c.asked = c.asked[:0]
	if foreseen != 0 {
		s.near = origin + foreseen
		c.asked = append(c.asked, l.index(s.near))[:bit(c.states[i] == misforeseen)]
	} else if old != 0 {
		s.near = old - c.origin(c.p.at+c.p.Code.Start+jump.At()) + jump.At() - offset
	}
	to := -1
	if s.from >= 0 && c.steps >= 0 {
		to = c.search(&s, l.index(c.recall(key(leadFromOld, old))*bit(old != 0)-offset), offset)
	}
	if to >= 0 {
		want = int(l[to].at) - origin
	} else {
		want = c.number(&c.topics.derived, want, 0, nil, 0)
	}
	c.label(s.from, to)
	c.remember(key(leadFromOld, old), jump.Origin()+want)
	jump.Add(c.text, want)
}

// search returns the instruction that a jump leads to, or -1 if that is none. alias is where others led that had the same original.
func (c *jumpCoder) search(s *lead, alias, offset int) int {
	const mostAsked, mostPassed = 64, 64
	l, in := c.listing, &c.listing[s.from]
	likely := append(make([]int, 0, 3+len(c.recent)), alias)
	if last := l.index(c.recent[0] - offset); s.form != 0 && last >= 0 {
		// Code for failures lies at a function's end, in the order of its jumps or against it.
		for _, step := range [...]int{-1, 1} {
			i := last + step
			for i > 0 && i < len(l) && max(i-last, last-i) < mostPassed && c.class(i) != unreached && c.class(i) != afterCall {
				i += step
			}
			likely = append(likely, i)
		}
		for _, place := range c.recent {
			likely = append(likely, l.index(place-offset))
		}
	}
	for rank, i := range likely {
		if i > 0 && i < len(l) && (rank == 0 || s.form != 1 || !isShort(int(l[i].at-in.at)*17/16)) && c.ask(s, i, likelyWay+min(rank, 3), rank) {
			return i
		}
	}

	way := noClass
	if s.want >= 0 && !c.Decoding() {
		way = c.class(s.want)
		if isShort(int(l[s.want].at - l[s.from+1].at)) {
			way = anyClass
		}
		way |= bit(s.want <= s.from) << 3
	}
	about := key(s.form, in.condition(c.p.ARM))
	way = c.symbol(&c.topics.way, way, s.form, key(about, int(l.near(s.from-1).shape)), key(about, c.ways&0xff), key(s.form, int(in.flow), rough(max(s.near-int(in.at), -1<<16))),
		key(about, int(l.near(s.from-1).whole), int(l[s.from+1].shape)), key(about, c.class(s.from+1), l[s.from+1].operation()), key(about, l.near(s.from-1).operation(), l.near(s.from-2).operation(), l.near(s.from-3).operation()))
	class, step, rank := way&7, 1-way>>3*2, 0
	if class > anyClass {
		return -1
	}
	for i := s.from + bit(step > 0); i >= 0 && i < len(l); i += step {
		c.steps--
		if class != anyClass && (isShort(int(l[i].at-l[s.from+1].at)) || c.class(i) != class) {
			continue
		} else if rank == mostAsked || max(i-s.from, s.from-i) > jumpReach/8 {
			return c.codeBeyond(s, i, step, class)
		} else if c.ask(s, i, class, rank) {
			return i
		}
		rank++
	}
	return -1
}

// codeBeyond codes a far instruction by counting those of its class, from the i'th.
func (c *jumpCoder) codeBeyond(s *lead, i, step, class int) int {
	count := func(to int) (n int) {
		for k := i; (to-k)*step > 0 && k >= 0 && k < len(c.listing); k += step {
			n += bit(class == anyClass || c.class(k) == class)
		}
		return n
	}
	c.steps -= jumpReach / 4
	expected := 0
	if s.near != none && max(s.near-int(c.listing[i].at), int(c.listing[i].at)-s.near) < jumpReach {
		expected = count(sort.Search(len(c.listing), func(k int) bool { return int(c.listing[k].at) >= s.near }))
	}
	n := 0
	if !c.Decoding() {
		n = count(s.want)
	}
	if expected > 0 && !c.flag(&c.topics.beyond, max(n-expected, expected-n) < n/2, 0) {
		expected = 0
	}
	n = expected + c.number(&c.topics.beyond, n-expected, 0, nil, key(class, bit(expected > 0)))
	for end := i + step*jumpReach; i != end && i >= 0 && i < len(c.listing); i += step {
		n -= bit(class == anyClass || c.class(i) == class)
		if n < 0 {
			return i
		}
	}
	return -1
}

// ask codes whether a jump leads to the i'th instruction, unless that has been asked.
func (c *jumpCoder) ask(s *lead, i, way, rank int) bool {
	if slices.Contains(c.asked, i) {
		return false
	} else if way >= likelyWay {
		c.asked = append(c.asked, i)
	}
	l, class := c.listing, c.class(i)
	in, cause, next := &l[s.from], l.near(s.from-1), &l[s.from+1]
	to, before, after := &l[i], l.near(i-1), l.near(i+1)
	condition, back := in.condition(c.p.ARM), bit(i <= s.from)
	kind, miss := key(class, back, min(way, likelyWay)), none
	if s.near != none {
		miss = rough(int(to.at) - s.near)
	}
	here := c.flag(&c.topics.here, i == s.want, way|class<<4|back<<6|bit(in.flow == jump)<<7,
		key(kind, way, rough(rank), c.ways&0xff), key(kind, condition, int(cause.shape), int(to.shape)), key(kind, int(to.whole), before.operation()), key(kind, int(before.whole), int(in.flow)),
		key(kind, int(to.shape), int(before.shape), after.operation()), key(int(to.at-in.at), condition, int(next.shape)), key(kind, i-s.from, condition, cause.operation(), next.operation()),
		key(kind, rough(int(c.open[i]-c.open[s.from+1])), int(in.flow), rough(rank)), key(kind, miss, s.form), key(kind, way, int(c.labels[i]), int(c.describe(s.from))),
		key(kind, int(cause.whole), int(before.shape)), key(kind, way, s.form, rough(int(to.at-in.at)), int(in.flow)), key(kind, condition, cause.operation(), int(after.whole), to.operation()),
		key(kind, mask(cause.shape == before.shape, cause.whole == before.whole, next.shape == to.shape, next.whole == to.whole, cause.numbers == to.numbers), int(in.flow), c.class(min(i+1, len(l)-1))),
		key(kind, to.operation(), before.operation(), l.near(i-2).operation(), int(in.flow)))
	if here {
		c.ways = c.ways<<4 | way
	}
	return here
}
