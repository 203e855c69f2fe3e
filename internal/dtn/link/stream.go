package link

import (
	"bytes"
	"container/list"
	"math"
	"slices"
)

const (
	// bufferLimit bounds the bytes of all the blocks that wait for repair.
	bufferLimit = 128 << 20
	// maxGaps is how many gaps a late datagram may still fill.
	maxGaps = 64
)

// buffer is the unfinished blocks and bundles from all peers, oldest first.
type buffer struct {
	list  list.List
	bytes int
}

type holding struct {
	bytes int
	evict func()
}

func (h *buffer) hold(bytes int, evict func()) *list.Element {
	for h.bytes += bytes; h.bytes > bufferLimit && h.list.Len() > 0; {
		h.list.Front().Value.(holding).evict()
	}
	return h.list.PushBack(holding{bytes, evict})
}

func (h *buffer) release(e *list.Element) { h.bytes -= h.list.Remove(e).(holding).bytes }

// stream is what has been heard from one incarnation of a peer.
type stream struct {
	buffer      *buffer
	incarnation uint64
	next        uint64 // one more than the highest sequence number
	received    uint64
	gauging     bool
	echoes      bool
	gaps        []gap

	oldest     uint64
	blocks     []*partial // from oldest on: nil if unheard of, or complete
	assemblies []*assembly
}

// gap is sequence numbers that have not come. Any other old number is a replay.
type gap struct {
	from, until    uint64
	metered, dense bool
}

// partial is a block that is being received.
type partial struct {
	shape  shape
	have   symbolSet
	flat   []byte
	parity []paritySymbol
	held   *list.Element
}

var complete = new(partial)

// assembly is a bundle that spans the blocks from first on.
type assembly struct {
	first   uint64
	chunks  [][]byte
	missing int
	held    *list.Element
}

// admit records n datagrams, and returns how many were skipped before them.
// Only a single datagram may come late.
func (s *stream) admit(sequence uint64, n int, dense bool, m *meter) (skipped uint64, ok bool) {
	if sequence < s.next {
		return 0, n == 1 && s.admitLate(sequence, m)
	}
	skipped = sequence - s.next
	if skipped > 0 {
		g := gap{from: s.next, until: sequence, metered: s.next > 0 && skipped <= outageGap, dense: dense}
		if g.metered {
			m.count(float64(skipped), 1, dense)
		}
		s.gaps = append(s.gaps[max(len(s.gaps)+1-maxGaps, 0):], g)
	}
	m.arrived(n)
	s.next = sequence + uint64(n)
	return skipped, true
}

func (s *stream) admitLate(sequence uint64, m *meter) bool {
	i := slices.IndexFunc(s.gaps, func(g gap) bool { return g.from <= sequence && sequence < g.until })
	if i < 0 {
		return false
	}
	before, after := s.gaps[i], s.gaps[i]
	before.until, after.from = sequence, sequence+1
	left := slices.DeleteFunc([]gap{before, after}, func(g gap) bool { return g.from == g.until })
	if before.metered {
		m.count(-1, float64(len(left)-1), before.dense)
	}
	m.arrived(1)
	s.gaps = slices.Replace(s.gaps, i, i+1, left...)
	return true
}

// raise forgets the blocks that the sender has finished with.
func (s *stream) raise(oldest uint64) {
	if oldest <= s.oldest {
		return
	}
	passed := min(oldest-s.oldest, uint64(len(s.blocks)))
	for i := range passed {
		s.set(s.oldest+i, nil)
	}
	s.blocks, s.oldest = s.blocks[passed:], oldest
	for _, a := range slices.Clone(s.assemblies) {
		if a.first+uint64(len(a.chunks)) <= oldest {
			s.disband(a)
		}
	}
}

// forget lets go of the blocks, but still recognises replays. If the stream
// turns out to be alive, its sender learns that they are absent.
func (s *stream) forget() {
	oldest := s.oldest
	s.raise(math.MaxUint64)
	s.oldest, s.blocks = oldest, nil
}

func (s *stream) top() uint64 { return s.oldest + uint64(len(s.blocks)) }

func (s *stream) extend(top uint64) {
	if top > s.top() {
		s.blocks = append(s.blocks, make([]*partial, top-s.top())...)
	}
}

func (s *stream) set(number uint64, p *partial) {
	if old := s.blocks[number-s.oldest]; old != nil && old != complete {
		s.buffer.release(old.held)
	}
	s.blocks[number-s.oldest] = p
}

func (s *stream) hasHoles() bool {
	return slices.ContainsFunc(s.blocks, func(p *partial) bool { return p != complete })
}

// add takes a lane's symbols, and returns the bundles that they complete.
func (s *stream) add(l *lane, symbols symbolSet) [][]byte {
	if l.block < s.oldest {
		return nil
	}
	s.extend(l.block + 1)
	p := s.blocks[l.block-s.oldest]
	if p == nil {
		const bookkeeping = 256
		number := l.block
		p = &partial{shape: l.shape}
		p.held = s.buffer.hold(l.shape.size()+bookkeeping, func() { s.set(number, nil) })
		s.set(number, p)
	}
	if p == complete || p.shape != l.shape {
		return nil
	}
	if l.symbol != nil {
		p.store(l.first, l.symbol)
	}
	for i, symbol := range l.following {
		p.store(l.first+1+i, symbol)
	}
	p.have = p.have.with(symbols)
	if p.have.count() < p.shape.sources {
		return nil
	}

	s.set(l.block, complete)
	whole, ok := l.whole, true
	if whole == nil {
		restore(p.flat, p.shape, p.have, p.parity)
		whole, ok = readContent(p.flat)
	}
	switch {
	case !ok:
		return nil
	case whole.parts == 1:
		return whole.chunks
	}
	return s.assemble(l.block, whole, p.shape)
}

func (p *partial) store(index int, symbol []byte) {
	if p.have.has(index) {
		return
	}
	if p.flat == nil {
		p.flat = make([]byte, p.shape.size())
	}
	if index < p.shape.sources {
		copy(p.shape.symbol(p.flat, index), symbol)
	} else {
		p.parity = append(p.parity, paritySymbol{index, bytes.Clone(symbol)})
	}
}

func (s *stream) assemble(number uint64, whole *content, shape shape) [][]byte {
	first := number - uint64(whole.part)
	var a *assembly
	if i := slices.IndexFunc(s.assemblies, func(a *assembly) bool { return a.first == first }); i >= 0 {
		a = s.assemblies[i]
	} else {
		a = &assembly{first: first, chunks: make([][]byte, whole.parts), missing: whole.parts}
		a.held = s.buffer.hold(whole.parts*shape.size(), func() { s.disband(a) })
		s.assemblies = append(s.assemblies, a)
	}
	if whole.parts != len(a.chunks) {
		return nil
	}
	a.chunks[whole.part] = whole.chunks[0]
	a.missing--
	if a.missing > 0 {
		return nil
	}
	s.disband(a)
	return [][]byte{bytes.Join(a.chunks, nil)}
}

func (s *stream) disband(a *assembly) {
	s.buffer.release(a.held)
	s.assemblies = slices.DeleteFunc(s.assemblies, func(other *assembly) bool { return other == a })
}

// acks describes the stream, in as many datagrams as that takes.
func (s *stream) acks(c channel) []*ack {
	const holeRoom = 800
	fresh := func(base uint64) *ack {
		return &ack{incarnation: s.incarnation, heard: s.next, channel: c, base: base}
	}
	a, size := fresh(s.oldest), 0
	var acks []*ack
	for i, p := range s.blocks {
		if p == complete {
			continue
		}
		h := hole{block: s.oldest + uint64(i), absent: 1}
		if p != nil {
			h.absent = 0
			h.missing = symbolRange(0, p.shape.sources).without(p.have).lowestN(p.shape.sources - p.have.count())
		} else if n := len(a.holes); n > 0 && i > 0 && s.blocks[i-1] == nil {
			a.holes[n-1].absent++
			continue
		}
		if size > holeRoom {
			a.top, acks = h.block, append(acks, a)
			a, size = fresh(h.block), 0
		}
		a.holes, size = append(a.holes, h), size+len(h.append(nil))+5
	}
	a.top, a.final = s.top(), true
	return append(acks, a)
}
