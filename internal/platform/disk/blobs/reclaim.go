package blobs

import (
	"time"

	"lodestar/internal/platform/disk/files"
)

// hole is space to give back: a range of a segment, or the whole of one.
type hole struct {
	segment  *segment
	from, to int64
	whole    bool
}

// deletesWait is how long a deletion may go unrecorded if nobody syncs. After
// a crash, such a blob's key is listed until Get finds that it is gone.
const deletesWait = time.Second

func (s *Store) deleteLocked(key string) {
	if at, ok := s.index.part(key)[key]; ok {
		delete(s.index.part(key), key)
		s.freeLocked(at)
	}
}

func (s *Store) freeLocked(at place) {
	g, l := at.segment, at.segment.lane
	if len(l.dirty) == 0 {
		time.AfterFunc(deletesWait, l.flushSoon)
	}
	g.rows, l.dirty[g] = appendRow(g.rows, row{extent: extent{offset: at.offset, size: deleted}}), struct{}{}
	from, to := g.subtract(at.extent)
	if g == l.active && to > g.size {
		// The next blob must not start in a block that is about to be freed.
		g.size = to
	}
	if from < to {
		s.queueLocked(hole{segment: g, from: from, to: to})
	}
	s.retireIfEmptyLocked(g)
}

func (s *Store) retireIfEmptyLocked(g *segment) {
	if g.live == 0 && g != g.lane.active {
		delete(s.segments, g)
		delete(g.lane.dirty, g)
		g.lane.retired = append(g.lane.retired, g)
		s.queueLocked(hole{segment: g, whole: true})
	}
}

func (s *Store) queueLocked(h hole) {
	s.backlog += h.to - h.from
	if last := len(s.holes) - 1; last >= 0 && !h.whole && s.holes[last].segment == h.segment && s.holes[last].to == h.from {
		s.holes[last].to = h.to
		return
	}
	s.holes = append(s.holes, h)
	s.changed.Broadcast()
}

// reclaim keeps punching, which can wait on the file system's journal, off the loop.
func (s *Store) reclaim() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed || len(s.holes) > 0 {
		if len(s.holes) == 0 {
			s.changed.Wait()
			continue
		}
		h := s.holes[0]
		s.holes = s.holes[1:]
		s.mu.Unlock()
		if h.whole {
			h.segment.remove()
		} else {
			files.Free(h.segment.data, h.from, h.to)
		}
		s.mu.Lock()
		s.backlog -= h.to - h.from
		s.changed.Broadcast()
	}
}
