package blobs

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/disk/pace"
)

// A lane has segments and a flusher of its own. Its fields are guarded by Store.mu.
type lane struct {
	store  *Store
	pacer  *pace.Pacer
	active *segment
	// dirty segments have rows to write, and created says that one is new.
	dirty   map[*segment]struct{}
	created bool
	// retired segments emptied since the last flush, and their files may still be there.
	retired []*segment
	syncs   []func(error)
	// flushDue asks for a flush that nobody waits for.
	flushDue bool
}

func newLane(s *Store) *lane {
	return &lane{store: s, pacer: pace.New(), dirty: map[*segment]struct{}{}}
}

func (l *lane) Sync(done func(error)) {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	l.syncs = append(l.syncs, done)
	l.store.changed.Broadcast()
}

func (l *lane) flushSoon() {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	l.flushDue = true
	l.store.changed.Broadcast()
}

// flushWhenAsked serves all the Syncs that came during one flush with the next.
func (l *lane) flushWhenAsked() {
	s := l.store
	// unreported is the failure of a flush that nobody waited for.
	var unreported error
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		if len(l.syncs) == 0 && !l.flushDue {
			s.changed.Wait()
			continue
		}
		syncs := l.syncs
		l.syncs, l.flushDue = nil, false
		s.mu.Unlock()
		err := l.flush()
		if err == nil {
			err = unreported
		}
		unreported = err
		if len(syncs) > 0 {
			unreported = nil
			s.loop.Post(func() {
				for _, done := range syncs {
					done(err)
				}
			})
		}
		s.mu.Lock()
	}
}

func (l *lane) flush() error {
	s := l.store
	var flushes errgroup.Group
	s.mu.Lock()
	for g := range l.dirty {
		rows, fresh, from, to := g.rows, g.fresh, g.flushed, g.size
		g.rows, g.fresh, g.flushed = nil, nil, to
		g.draining = g.draining || len(fresh) > 0 && to-from > l.pacer.Portion()
		flushes.Go(func() error { return l.flushSegment(g, rows, fresh, from, to) })
	}
	clear(l.dirty)
	if retired := l.retired; l.created || len(retired) > 0 {
		l.created, l.retired = false, nil
		flushes.Go(func() error {
			// No row records a segment's last deletions, and the reclaimer may be behind.
			for _, g := range retired {
				_ = os.Remove(g.keys.Name()) // unless the reclaimer came first
			}
			return files.SyncDir(s.dir)
		})
	}
	s.mu.Unlock()
	return flushes.Wait()
}

func (l *lane) flushSegment(g *segment, rows []byte, fresh []string, from, to int64) error {
	s := l.store
	var dataErr, err error
	if len(fresh) > 0 {
		dataErr = l.pacer.Sync(g.data, from, to)
	}
	if err = dataErr; err == nil {
		if _, err = g.keys.WriteAt(rows, g.logSize); err == nil {
			err = g.keys.Sync()
		}
	}
	if err == nil {
		g.logSize += int64(len(rows))
		return nil
	}
	if errors.Is(err, os.ErrClosed) {
		return nil // Every blob in it was deleted meanwhile.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, ok := s.segments[g]; ok {
		g.rows, l.dirty[g] = slices.Concat(rows, g.rows), struct{}{}
	}
	if dataErr != nil {
		// The kernel may have dropped the pages, so a second sync would prove nothing.
		for _, key := range fresh {
			if s.index.part(key)[key].segment == g {
				s.deleteLocked(key)
			}
		}
	}
	return err
}
