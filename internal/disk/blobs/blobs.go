// Package blobs is the real disk.Blobs: a few large files, group commit, and
// holes punched where blobs are deleted.
package blobs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/disk/files"
)

// Poster is the part of a loop.Loop that a Store needs.
type Poster interface{ Post(f func()) }

// Store implements disk.Blobs.
type Store struct {
	dir     string
	loop    Poster
	workers sync.WaitGroup

	mu sync.Mutex
	// changed wakes the flusher, the reclaimer, and a Put that waits for it.
	changed  *sync.Cond
	index    map[string]place
	segments map[*segment]struct{}
	active   *segment
	next     int
	// dirty segments have rows to write, and created says that one is new.
	dirty   map[*segment]struct{}
	created bool
	// retired segments emptied since the last flush, and their files may still be there.
	retired []*segment
	syncs   []func(error)
	// flushDue asks for a flush that nobody waits for.
	flushDue bool
	// holes wait to be punched, and backlog is their size.
	holes   []hole
	backlog int64
	closed  bool
}

type place struct {
	segment *segment
	extent
}

// maxBacklog bounds how far the directory can pass what it holds.
const maxBacklog = 1 << 20

// Open loads or creates a store. Sync's callbacks are posted to loop.
func Open(dir string, loop Poster) (*Store, error) {
	s := &Store{dir: dir, loop: loop, segments: map[*segment]struct{}{}, dirty: map[*segment]struct{}{}}
	s.changed = sync.NewCond(&s.mu)
	if err := s.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the blob store: %w", err), s.Close())
	}
	s.workers.Go(s.flushWhenAsked)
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
	var segments []*segment
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, "%d.", &number); err != nil || number < s.next {
			continue
		}
		g, err := openSegment(s.dir, number)
		if err != nil {
			return err
		}
		segments, s.segments[g], s.next = append(segments, g), struct{}{}, number+1
	}
	rows := make([][]row, len(segments))
	var readers errgroup.Group
	readers.SetLimit(2 * runtime.GOMAXPROCS(0))
	for i, g := range segments {
		readers.Go(func() error {
			log, err := io.ReadAll(g.keys)
			rows[i], g.logSize = parseLog(log), int64(len(log))
			for _, r := range rows[i] {
				g.add(r.extent)
			}
			g.freeUnused()
			// A killed process leaves rows that can be read but are not on disk yet.
			return errors.Join(err, g.keys.Sync())
		})
	}
	if err := errors.Join(readers.Wait(), files.SyncDir(s.dir)); err != nil {
		return err
	}
	s.buildIndex(segments, rows)
	return nil
}

func (s *Store) buildIndex(segments []*segment, rows [][]row) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := 0
	for _, g := range segments {
		count += g.live
		s.retireIfEmptyLocked(g)
	}
	s.index = make(map[string]place, count)
	for i, g := range segments {
		for _, r := range rows[i] {
			s.deleteLocked(r.key)
			s.index[r.key] = place{g, r.extent}
		}
	}
}

// Close flushes the store and ends it.
func (s *Store) Close() error {
	s.mu.Lock()
	s.closed = true
	s.changed.Broadcast()
	s.mu.Unlock()
	s.workers.Wait()
	err := s.flush()
	for g := range s.segments {
		err = errors.Join(err, g.close())
	}
	return err
}

// Put implements disk.Blobs.
func (s *Store) Put(key string, data []byte) error {
	if len(key) > maxKey || len(data) > segmentSize {
		return fmt.Errorf("a blob of %d bytes with a key of %d is too large", len(data), len(key))
	}
	crc := crc32.Checksum(data, castagnoli)
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.backlog > maxBacklog && !s.closed {
		s.changed.Wait()
	}
	g, err := s.activeLocked()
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
	s.index[key] = place{g, e}
	g.rows, g.fresh, s.dirty[g] = appendRow(g.rows, row{key, e}), append(g.fresh, key), struct{}{}
	return nil
}

func (s *Store) activeLocked() (*segment, error) {
	if s.closed {
		return nil, os.ErrClosed
	}
	full := s.active
	if full != nil && full.size < segmentSize && full.written < segmentBlobs {
		return full, nil
	}
	g, err := openSegment(s.dir, s.next)
	if err != nil {
		return nil, err
	}
	s.active, s.segments[g], s.next, s.created = g, struct{}{}, s.next+1, true
	if full != nil {
		s.retireIfEmptyLocked(full)
	}
	return g, nil
}

// Get implements disk.Blobs.
func (s *Store) Get(key string) ([]byte, bool) {
	for {
		s.mu.Lock()
		at, ok := s.index[key]
		s.mu.Unlock()
		if !ok {
			return nil, false
		}
		data := make([]byte, at.size)
		if _, err := at.segment.data.ReadAt(data, int64(at.offset)); err == nil && crc32.Checksum(data, castagnoli) == at.crc {
			return data, true
		}
		// The blob is damaged, unless it was replaced while it was being read.
		s.mu.Lock()
		if s.index[key] == at {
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
	keys := slices.Grow([]string(nil), len(s.index))
	for key := range s.index {
		keys = append(keys, key)
	}
	s.mu.Unlock()
	for _, key := range keys {
		visit(key)
	}
}

// Sync implements disk.Blobs.
func (s *Store) Sync(done func(error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.syncs = append(s.syncs, done)
	s.changed.Broadcast()
}
