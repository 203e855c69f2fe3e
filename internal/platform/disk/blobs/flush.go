package blobs

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/platform/disk/files"
)

// flushWhenAsked serves all the Syncs that came during one flush with the next.
func (s *Store) flushWhenAsked() {
	// unreported is the failure of a flush that nobody waited for.
	var unreported error
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed {
		if len(s.syncs) == 0 && !s.flushDue {
			s.changed.Wait()
			continue
		}
		syncs := s.syncs
		s.syncs, s.flushDue = nil, false
		s.mu.Unlock()
		err := s.flush()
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

func (s *Store) flush() error {
	var flushes errgroup.Group
	s.mu.Lock()
	for g := range s.dirty {
		rows, fresh := g.rows, g.fresh
		g.rows, g.fresh = nil, nil
		flushes.Go(func() error { return s.flushSegment(g, rows, fresh) })
	}
	clear(s.dirty)
	if retired := s.retired; s.created || len(retired) > 0 {
		s.created, s.retired = false, nil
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

func (s *Store) flushSegment(g *segment, rows []byte, fresh []string) error {
	var dataErr, err error
	if len(fresh) > 0 {
		dataErr = g.data.Sync()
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
		g.rows, s.dirty[g] = slices.Concat(rows, g.rows), struct{}{}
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
