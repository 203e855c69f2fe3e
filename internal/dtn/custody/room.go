package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/message"
)

const (
	// pieceOverhead is the disk that a piece takes beyond its bytes: its
	// proof, its index entry and rounding to a block.
	pieceOverhead = 5 << 10
	// maxControlSpace bounds what a relay keeps free for notices and claims.
	maxControlSpace = 32 << 20
	// maxUnlisted bounds what a cluster stores ahead of the shipment for it.
	maxUnlisted = 1 << 30

	scrubGap   = 20 * time.Minute
	scrubBatch = 512
)

// custodyShare is how full of custody a relay may be after taking a piece of
// each priority. Bulk can therefore never fill one.
var custodyShare = [...]float64{message.Urgent: 1, message.Routine: 0.95, message.Bulk: 0.8}

// capacity is the disk that a relay has for pieces.
func (s *site) capacity() int64 {
	return s.Storage - s.reserved - min(s.Storage/5, maxControlSpace) - s.Storage/100
}

// limit is the most custody that a relay may have after taking a piece.
func (s *site) limit(priority message.Priority) int64 {
	return int64(float64(s.capacity()) * custodyShare[priority])
}

// space is the disk that some pieces of a patch take.
func (p *patch) space(pieces spans) int64 {
	return bytesOf(p.size, pieces) + int64(pieces.count())*pieceOverhead
}

// makeRoom reports whether one more piece of a patch may be stored.
func (n *Node) makeRoom(p *patch, space int64, priority message.Priority, custody bool) bool {
	h := &n.hold
	if n.self.Role == message.Cluster {
		// The quota has reserved room for whatever a shipment lists.
		return len(p.wanted) > 0 || n.unlistedSpace() <= maxUnlisted
	}
	if custody && h.pinned+space > n.self.limit(priority) {
		return false
	}
	short := h.used + space - n.self.capacity()
	return short <= 0 || n.evict(short, custody)
}

func (n *Node) unlistedSpace() (total int64) {
	for _, p := range n.hold.patches {
		if len(p.wanted) == 0 {
			total += p.space(p.held) + p.space(p.arriving)
		}
	}
	return total
}

// evict frees cache for a piece, and reports whether it freed
// enough. Cache that some cluster still lacks gives way only to custody.
func (n *Node) evict(space int64, custody bool) bool {
	h := &n.hold
	target := h.used - space
	for _, evenWanted := range []bool{false, true} {
		if evenWanted && !custody {
			break
		}
		for fresh := false; h.used > target; {
			if len(h.victims) == 0 {
				if fresh {
					break
				}
				h.victims, fresh = n.listVictims(evenWanted), true
				continue
			}
			p := h.victims[len(h.victims)-1]
			loose := n.evictable(p, evenWanted)
			if len(loose) == 0 {
				h.victims = h.victims[:len(h.victims)-1]
				continue
			}
			// The last pieces are the last that anyone would ask for.
			last := loose[len(loose)-1]
			n.discard(p, spans{{max(last.lo, last.hi-8), last.hi}})
		}
	}
	n.postStock(true)
	return h.used <= target
}

func (n *Node) evictable(p *patch, evenWanted bool) spans {
	loose := p.held.minus(p.claims.all())
	if !evenWanted {
		for node := range p.wanted {
			loose = loose.minus(n.lacks(n.sites[node], p))
		}
	}
	return loose
}

// listVictims puts last what is least urgent, then largest or longest unused.
func (n *Node) listVictims(evenWanted bool) []*patch {
	list := slices.DeleteFunc(sortedValues(n.hold.patches), func(p *patch) bool { return len(n.evictable(p, evenWanted)) == 0 })
	slices.SortStableFunc(list, func(a, b *patch) int {
		if evenWanted {
			return cmp.Or(cmp.Compare(a.priority(), b.priority()), cmp.Compare(a.size, b.size))
		}
		return cmp.Or(cmp.Compare(min(a.count, 64), min(b.count, 64)), cmp.Compare(b.touched, a.touched))
	})
	return list
}

// priority is the best at which any cluster wants the patch.
func (p *patch) priority() message.Priority {
	best := message.Bulk
	for _, priority := range p.wanted {
		best = min(best, priority)
	}
	return best
}

// scrubPlace is where the scrubber will go on.
type scrubPlace struct {
	patch digest.Short
	index int
}

func (n *Node) scrubSoon() { n.hold.scrubber.Within(scrubGap) }

// scrub reads some of the pieces in custody, so that damage is found and sent
// again while there is still time before their contact.
func (n *Node) scrub() {
	h, budget := &n.hold, scrubBatch
	from := h.scrubbed
	h.scrubbed = scrubPlace{}
	if h.pinned == 0 && !h.unchecked {
		return
	}
	n.scrubSoon()
	for _, p := range sortedValues(h.patches) {
		if p.short < from.patch {
			continue
		}
		pieces := p.claims.all()
		if h.unchecked {
			pieces = p.held
		}
		for _, r := range pieces {
			if p.short == from.patch {
				r.lo = max(r.lo, from.index)
			}
			for index := r.lo; index < r.hi; index++ {
				if budget--; budget < 0 {
					h.scrubbed = scrubPlace{p.short, index}
					return
				}
				n.read(p, index)
			}
		}
	}
	h.unchecked = false
}
