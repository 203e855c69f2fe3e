package store

import (
	"sync"

	"lodestar/internal/platform/disk/pace"
)

// backlogPortions is how far the disk may be behind Put. A Commit waits for all of that, whatever release it is of.
const backlogPortions = 2

// backlog counts the bytes that were put, and those that the disk has taken. It is guarded by Store.writing.
type backlog struct {
	pacer        *pace.Pacer
	put, written int64
	// synced is what had been put when the last sync began.
	synced int64
	shrank *sync.Cond
	// draining is set while drain runs.
	draining bool
}

// awaitDiskLocked follows a write. Each writer waits only for what came before its own, so none is starved.
func (s *Store) awaitDiskLocked(size int64) {
	b := &s.backlog
	b.put += size
	if !b.draining && s.duePackLocked() != nil {
		b.draining = true
		go s.drain()
	}
	for own := b.put; b.draining && own-b.written > backlogPortions*b.pacer.Portion(); {
		b.shrank.Wait()
	}
}

// duePackLocked returns the oldest pack that is full. With none, it is the furthest behind, if all together have a portion to write.
func (s *Store) duePackLocked() (furthest *pack) {
	var behind int64
	for _, p := range s.unsealed {
		if !p.growing() {
			return p
		}
		behind += p.size - p.written
		if furthest == nil || p.size-p.written > furthest.size-furthest.written {
			furthest = p
		}
	}
	if behind < s.backlog.pacer.Portion() {
		return nil
	}
	return furthest
}

// drain writes packs out as they fill, which leaves little for Commit to wait for.
func (s *Store) drain() {
	for s.drainPortion() {
	}
}

// drainPortion reports whether there was anything to do. A failure drops chunks, which Commit then notices.
func (s *Store) drainPortion() bool {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	s.writing.Lock()
	p := s.duePackLocked()
	if p == nil {
		s.backlog.draining = false
		s.backlog.shrank.Broadcast()
		s.writing.Unlock()
		return false
	}
	end, full := min(p.size, p.written+s.backlog.pacer.Portion()), !p.growing()
	last := full && end == p.size
	s.writing.Unlock()
	if last {
		_ = s.syncPack(p)
	} else {
		_ = s.writeOut(p, end)
	}
	return true
}

// writeOut sends a pack to the disk as far as end, or drops its chunks that are not durable. The caller holds sealing.
func (s *Store) writeOut(p *pack, end int64) error {
	var err error
	if p.written < end {
		err = s.backlog.pacer.Write(p.file, p.written, end)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.backlog.written += end - p.written
	p.written = end
	s.backlog.shrank.Broadcast()
	if err != nil {
		s.forget(p, p.records[p.synced:]...)
		p.failures++
	}
	return err
}
