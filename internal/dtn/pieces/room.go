package pieces

import (
	"cmp"
	"slices"

	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
)

const (
	// Overhead is the disk that a piece takes beyond its bytes: its
	// proof, its index entry and rounding to a block.
	Overhead = 5 << 10
	// maxControlSpace bounds what a relay keeps free for notices and claims.
	maxControlSpace = 32 << 20
	// maxUnlisted bounds what a cluster stores ahead of the shipment for it.
	maxUnlisted = 1 << 30
)

// custodyShare is how full of custody a relay may be after taking a piece of
// each priority. Bulk can therefore never fill one.
var custodyShare = [...]float64{message.Urgent: 1, message.Routine: 0.95, message.Bulk: 0.8}

// Capacity is the disk that a relay has for pieces.
func Capacity(storage, reserved int64) int64 {
	return storage - reserved - ControlSpace(storage) - storage/100
}

// ControlSpace is the part of its storage that every relay keeps for its own state.
func ControlSpace(storage int64) int64 { return min(storage/5, maxControlSpace) }

// NoticeSpace is the part of what Capacity leaves that notices for other sites may take. Their store needs as much again to compact them.
func NoticeSpace(storage int64) int64 { return (ControlSpace(storage) + storage/100) / 2 }

// CustodyLimit is the most custody that a relay may have after taking a piece.
func CustodyLimit(capacity int64, priority message.Priority) int64 {
	return int64(float64(capacity) * custodyShare[priority])
}

// Shrink evicts cache until the pieces fit a smaller capacity, if they can.
func (s *Store) Shrink() bool {
	short := s.Used - s.owner.Capacity()
	fits := short <= 0 || s.evict(short, anyCache)
	s.displaceParts(0)
	return fits
}

// makeRoom reports whether one more piece of a patch may be stored.
func (s *Store) makeRoom(p *Patch, space int64, priority message.Priority, custody bool) bool {
	if s.config.Role == message.Cluster {
		// The quota has reserved room for whatever a shipment lists.
		return len(p.Wanted) > 0 || s.unlistedSpace() <= maxUnlisted
	}
	if custody && !s.withinShare(space, priority) {
		return false
	}
	short := s.Used + space - s.owner.Capacity()
	most := sentAhead
	if custody {
		most = anyCache
	} else if p.idleness() >= Unasked {
		most = unwanted
	}
	if short > 0 && !s.evict(short, most) {
		return false
	}
	s.displaceParts(space)
	return true
}

// withinShare reports whether custody may grow by so much. It holds for a piece
// that is cached already too, or bulk could pin the room that urgent work needs.
func (s *Store) withinShare(space int64, priority message.Priority) bool {
	return s.config.Role != message.Relay || s.Pinned+space <= CustodyLimit(s.owner.Capacity(), priority)
}

func (s *Store) unlistedSpace() (total int64) {
	for _, p := range s.patches {
		if len(p.Wanted) == 0 {
			total += p.Space(p.Held) + p.Space(p.arriving)
		}
	}
	return total
}

// eviction is how dear the cache may be that gives way. What some cluster has asked for and lacks gives way only to custody.
type eviction uint8

const (
	unwanted eviction = iota
	sentAhead
	anyCache
)

// evict frees cache for a piece, and reports whether it freed enough.
func (s *Store) evict(space int64, most eviction) bool {
	target := s.Used - space
	for kind := range most + 1 {
		for fresh := false; s.Used > target; {
			if len(s.victims) == 0 {
				if fresh {
					break
				}
				s.victims, fresh = s.listVictims(kind), true
				continue
			}
			p := s.victims[len(s.victims)-1]
			loose := s.evictable(p, kind)
			if len(loose) == 0 {
				s.victims = s.victims[:len(s.victims)-1]
				continue
			}
			// The last pieces are the last that anyone would ask for.
			last := loose[len(loose)-1]
			s.Discard(p, span.Set{{Lo: max(last.Lo, last.Hi-8), Hi: last.Hi}})
		}
	}
	s.owner.Shrank()
	return s.Used <= target
}

func (s *Store) evictable(p *Patch, kind eviction) span.Set {
	loose := p.Held.Minus(p.Claims.all())
	for node, priority := range p.Wanted {
		if kind == unwanted || kind == sentAhead && priority != Unasked {
			loose = loose.Minus(s.owner.Lacks(node, p))
		}
	}
	return loose
}

// listVictims puts last what is least urgent, then largest or longest unused.
func (s *Store) listVictims(kind eviction) []*Patch {
	list := slices.DeleteFunc(sorted.Values(s.patches), func(p *Patch) bool { return len(s.evictable(p, kind)) == 0 })
	slices.SortStableFunc(list, func(a, b *Patch) int {
		if kind != unwanted {
			return cmp.Or(cmp.Compare(a.Priority(), b.Priority()), cmp.Compare(a.Size, b.Size))
		}
		// What is wanted here is only presumed delivered, and a cluster that was deaf needs it first.
		return cmp.Or(cmp.Compare(a.idleness(), b.idleness()), cmp.Compare(min(a.Count, 64), min(b.Count, 64)), cmp.Compare(b.Touched, a.Touched))
	})
	return list
}

// idleness is a patch's priority, or beyond the worst if nobody wants it.
func (p *Patch) idleness() message.Priority {
	if len(p.Wanted) == 0 {
		return Unasked + 1
	}
	return p.Priority()
}

// MostIdle bounds the patches that a relay caches although nobody wants them. Small
// ones are evicted last, and would otherwise slow each inventory more with every day.
const MostIdle = 4096

// TrimIdle discards those beyond MostIdle that were unused for longest.
func (s *Store) TrimIdle() {
	if s.config.Role != message.Relay || len(s.patches) <= MostIdle {
		return
	}
	idle := slices.DeleteFunc(s.All(), func(p *Patch) bool { return len(p.Wanted)+len(p.Claims)+len(p.arriving) > 0 })
	slices.SortStableFunc(idle, func(a, b *Patch) int { return cmp.Compare(b.Touched, a.Touched) })
	for _, p := range idle[min(len(idle), MostIdle):] {
		s.Discard(p, p.Held)
	}
}
