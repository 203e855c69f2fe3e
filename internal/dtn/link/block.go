package link

import (
	"slices"
	"time"
)

const (
	// maxSources leaves room for parity in the code, and holds a full piece.
	maxSources = 226
	// partSize is the most of one bundle that one block takes.
	partSize = maxSources*maxSymbol - 16
	// maxCuts is how many times more parts the weather may call for.
	maxCuts  = 4
	maxParts = 252 // the most that the first release reads
	// packSize is how far small bundles are gathered into one block.
	packSize = 64 << 10
	// keepSize is the largest block whose bytes are kept until it is acknowledged.
	keepSize = 2 << 10
	// maxBlocks bounds the blocks from the oldest unfinished one to the newest.
	maxBlocks = 1 << 18
)

// item is a bundle that the user has handed over.
type item struct {
	tag       uint64
	size      int // with phantom bytes
	blocks    []*block
	unsent    int // blocks whose first pass has not left
	unsettled int // blocks not yet acknowledged
	cancelled bool
}

// begun reports whether the receiver has said that it has any of the bundle.
func (it *item) begun() bool {
	return slices.ContainsFunc(it.blocks, func(part *block) bool { return part.begun })
}

// pass is why a block's pending symbols are to be sent.
type pass uint8

const (
	firstPass pass = iota
	sizedPass
	repeatPass
	idlePass
)

// mark is where a datagram stands in the stream.
type mark struct {
	sequence uint64
	left     time.Duration
}

// block is the unit of coding and of acknowledgement.
type block struct {
	number      uint64
	class       Class
	shape       shape
	items       []*item
	wanted      int // items not cancelled
	part, parts int
	whole       *content // nil while the user must be asked again

	// The receiver has said that it has all of it, or some.
	arrived, begun bool

	queue   *queue // nil while nothing is pending
	pass    pass
	pending symbolSet
	missing symbolSet // pending again, copies more times
	copies  int
	// needed is how many symbols the last repeat was for, and vain how many in a
	// row have brought none.
	needed, vain int
	// neededSince is when needed last changed.
	neededSince time.Duration
	// start is the symbol that a repeat begins at. It is drawn, so that no symbol
	// keeps falling in a dead stretch that comes with every window.
	start int
	gap   int           // if not 0, its symbols leave alone, this many slots apart
	ready time.Duration // and the next no sooner than this

	bare      bool    // it has no sized parity, and relies on an answer
	rounds    float64 // its share of each round that its first pass was in, summed
	parity    int     // parity symbols issued
	idleSent  int
	last      mark // the last symbol, other than idle repair
	lastExtra mark // the last of idle repair
}

func shapeFor(size int) shape {
	sources := (size + maxSymbol - 1) / maxSymbol
	return shape{sources, (size + sources - 1) / sources}
}

// bounds are the bytes of a bundle that one of its parts holds.
func bounds(size, part, parts int) (from, until int) {
	return size * part / parts, size * (part + 1) / parts
}

// setContent takes the bundles of the block's items, in order.
func (b *block) setContent(bundles []Outgoing) {
	b.whole = &content{part: b.part, parts: b.parts, chunks: make([][]byte, len(bundles))}
	for i, out := range bundles {
		from, until := bounds(b.items[i].size, b.part, b.parts)
		b.whole.chunks[i] = out.Bytes[min(from, len(out.Bytes)):min(until, len(out.Bytes))]
	}
}

// unload lets go of the bytes, unless they are few.
func (b *block) unload() {
	if b.shape.size() > keepSize {
		b.whole = nil
	}
}

// spacing is how far apart, in datagrams, the first pass's symbols left.
func (b *block) spacing() int {
	if b.gap > 0 || b.rounds == 0 {
		return b.gap
	}
	return int(float64(b.shape.sources)/b.rounds + 0.01)
}

// next is the pending symbols to send first.
func (b *block) next() (first, count int) {
	if rest := b.pending.without(symbolRange(0, b.start)); rest != (symbolSet{}) {
		return rest.firstRange()
	}
	return b.pending.firstRange()
}

// addParity makes up to n further parity symbols pending.
func (b *block) addParity(n int) {
	next := b.shape.sources + b.parity
	n = min(max(n, 0), codeLength-next)
	b.pending = b.pending.with(symbolRange(next, n))
	b.parity += n
}

// queue is the blocks of one class that have symbols pending.
type queue struct {
	lanes  []*block // the first few are interleaved
	spaced []*block
	turn   int // the lane whose symbol is next
}

func (q *queue) list(b *block) *[]*block {
	if b.gap > 0 {
		return &q.spaced
	}
	return &q.lanes
}

func (q *queue) add(b *block) {
	b.queue = q
	*q.list(b) = append(*q.list(b), b)
}

// addRepair puts a block ahead of those in their first pass.
func (q *queue) addRepair(b *block) {
	list := q.list(b)
	at := len(*list)
	for at > 0 && (*list)[at-1].pass != repeatPass {
		at--
	}
	b.queue, *list = q, slices.Insert(*list, at, b)
}

func (q *queue) empty() bool { return len(q.lanes)+len(q.spaced) == 0 }

func (b *block) dequeue() {
	if b.queue == nil {
		return
	}
	list := b.queue.list(b)
	if i := slices.Index(*list, b); i == 0 {
		(*list)[0], *list = nil, (*list)[1:]
	} else {
		*list = slices.Delete(*list, i, i+1)
	}
	b.queue, b.pending = nil, symbolSet{}
}
