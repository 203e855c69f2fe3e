// Package blobs is the real disk.Blobs: a few large files, group commit, and
// holes punched where blobs are deleted.
package blobs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/files"
)

// Poster is the part of a loop.Loop that a Store needs.
type Poster interface{ Post(f func()) }

// Store implements disk.Blobs.
type Store struct {
	dir     string
	loop    Poster
	workers sync.WaitGroup

	mu sync.Mutex
	// changed wakes the flushers, the reclaimer, and a Put that waits for it.
	changed  *sync.Cond
	index    index
	segments map[*segment]struct{}
	next     int
	// routine also has the segments that were found at the start.
	routine, urgent *lane
	// holes wait to be punched, and backlog is their size.
	holes   []hole
	backlog int64
	closed  bool
}

// maxBacklog bounds how far the directory can pass what it holds.
const maxBacklog = 1 << 20

// Open loads or creates a store. Sync's callbacks are posted to loop.
func Open(dir string, loop Poster) (*Store, error) {
	s := &Store{dir: dir, loop: loop, segments: map[*segment]struct{}{}}
	s.routine, s.urgent = newLane(s), newLane(s)
	s.changed = sync.NewCond(&s.mu)
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the blob store: %w", err), s.Close())
	}
	s.workers.Go(s.routine.flushWhenAsked)
	s.workers.Go(s.urgent.flushWhenAsked)
	s.workers.Go(s.reclaim)
	return s, nil
}

func (s *Store) load() error {
	if err := files.CheckFormat(s.dir, 1); err != nil {
		return err
	}
	names, err := files.Names(s.dir)
	if err != nil {
		return err
	}
	var segments []loaded
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, "%d.", &number); err != nil || number < s.next {
			continue
		}
		g, err := openSegment(s.routine, number)
		if err != nil {
			return err
		}
		segments, s.segments[g], s.next = append(segments, loaded{segment: g}), struct{}{}, number+1
	}
	if err := errors.Join(inParallel(len(segments), func(i int) error { return segments[i].read() }), files.SyncDir(s.dir)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for g := range s.segments {
		s.retireIfEmptyLocked(g)
	}
	for _, old := range s.index.fill(segments) {
		s.freeLocked(old)
	}
	return nil
}

func (l *loaded) read() error {
	g := l.segment
	log, err := os.ReadFile(g.keys.Name())
	if err != nil {
		return err
	}
	g.logSize = int64(len(log))
	for _, r := range parseLog(log) {
		g.add(r.extent)
		l.rows[partOf(r.key)] = append(l.rows[partOf(r.key)], r)
	}
	g.freeUnused()
	// A killed process leaves rows that can be read but are not on disk yet.
	return g.keys.Sync()
}

// Close flushes the store and ends it.
func (s *Store) Close() error {
	s.mu.Lock()
	s.closed = true
	s.changed.Broadcast()
	s.mu.Unlock()
	s.workers.Wait()
	err := errors.Join(s.urgent.flush(), s.routine.flush())
	for g := range s.segments {
		err = errors.Join(err, g.close())
	}
	return err
}

// Put implements disk.Blobs.
func (s *Store) Put(key string, data []byte) error { return s.routine.Put(key, data) }

// Urgent implements disk.Laned.
func (s *Store) Urgent() disk.Lane { return s.urgent }

func (l *lane) Put(key string, data []byte) error {
	s := l.store
	if len(key) > maxKey || len(data) > segmentSize {
		return fmt.Errorf("a blob of %d bytes with a key of %d is too large", len(data), len(key))
	}
	crc := crc32.Checksum(data, castagnoli)
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.backlog > maxBacklog && !s.closed {
		s.changed.Wait()
	}
	g, err := l.activeLocked()
	if err != nil {
		return err
	}
	if _, err := g.data.WriteAt(data, g.size); err != nil {
		_ = g.data.Truncate(g.size)
		return err
	}
	e := extent{offset: uint32(g.size), size: uint32(len(data)), crc: crc}
	g.add(e)
	g.size, g.written = e.end(), g.written+1
	s.deleteLocked(key)
	s.index.part(key)[key] = place{g, e}
	g.rows, g.fresh, l.dirty[g] = appendRow(g.rows, row{key, e}), append(g.fresh, key), struct{}{}
	return nil
}

func (l *lane) activeLocked() (*segment, error) {
	s := l.store
	if s.closed {
		return nil, os.ErrClosed
	}
	full := l.active
	if full != nil && full.size < segmentSize && full.written < segmentBlobs && !full.draining {
		return full, nil
	}
	g, err := openSegment(l, s.next)
	if err != nil {
		return nil, err
	}
	l.active, s.segments[g], s.next, l.created = g, struct{}{}, s.next+1, true
	if full != nil {
		s.retireIfEmptyLocked(full)
	}
	return g, nil
}

// Get implements disk.Blobs.
func (s *Store) Get(key string) ([]byte, bool) { return s.GetInto([]byte{}, key) }

// GetInto is Get, which overwrites a buffer if that has room.
func (s *Store) GetInto(buffer []byte, key string) ([]byte, bool) {
	for {
		s.mu.Lock()
		at, ok := s.index.part(key)[key]
		s.mu.Unlock()
		if !ok {
			return nil, false
		}
		data := slices.Grow(buffer[:0], int(at.size))[:at.size]
		_, err := at.segment.data.ReadAt(data, int64(at.offset))
		if err == nil && crc32.Checksum(data, castagnoli) == at.crc {
			return data, true
		}
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrClosed) {
			return nil, false
		}
		// The blob is damaged, unless it was replaced while it was being read.
		s.mu.Lock()
		if s.index.part(key)[key] == at {
			s.deleteLocked(key)
		}
		s.mu.Unlock()
	}
}

// Delete implements disk.Blobs.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.deleteLocked(key)
}

// Keys implements disk.Blobs. visit may call the store.
func (s *Store) Keys(visit func(key string)) {
	s.mu.Lock()
	parts := s.index.keys()
	s.mu.Unlock()
	for _, keys := range parts {
		for _, key := range keys {
			visit(key)
		}
	}
}

// Sync implements disk.Blobs.
func (s *Store) Sync(done func(error)) { s.routine.Sync(done) }
