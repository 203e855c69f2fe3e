package store

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"lodestar/internal/content/release"
)

// The kernel lets one thread at a time write to a file, and on a virtual machine that can be as slow as 170 MB/s.
// So bulk data goes to several packs at once. A small release keeps to one, which takes one sync, and so does
// a disk that is slower than one thread, or would have to seek.
const (
	mostLanes = 4
	// leastBulk is both what must have been put since the last sync, and what the disk must write in a moment.
	leastBulk = 8 << 20
)

// lanes is how many packs may be written now.
func (b *backlog) lanes() int {
	if min(b.put-b.synced, b.pacer.Portion()) < leastBulk {
		return 1
	}
	return min(mostLanes, runtime.GOMAXPROCS(0))
}

var recordBuffers = sync.Pool{New: func() any { return new(recordBuffer) }}

// Put implements release.Sink. The chunk becomes durable with the next Commit,
// and stays until then if a lease is open. It waits for a disk that has fallen behind.
func (s *Store) Put(chunk release.Chunk, data []byte) error {
	if s.use(chunk) {
		return nil
	}
	buf := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buf)
	encoded, quick := appendRecord(buf[:0], chunk, data), release.QuickSumOf(data)

	s.writing.Lock()
	defer s.writing.Unlock()
	p, err := s.freePackLocked()
	lost := false
	if err == nil {
		lost, err = p.extendUnlocking(&s.writing, encoded)
	}
	s.turn.Signal()
	// The next record takes the place of one that is not listed. Commit misses a lost one, as it does any that the disk dropped.
	// A copy that came meanwhile may be durable already, and must stay the one in use.
	if err != nil || lost || s.use(chunk) {
		return err
	}
	r := record{chunk, uint32(p.size)}
	p.records, p.size = append(p.records, r), r.end()
	p.open = p.open && p.size < packSize && len(p.records) < packRecords
	s.announce(p, r, quick)
	s.awaitDiskLocked(int64(len(encoded)))
	return nil
}

// extendUnlocking lets go of a lock while it writes a record. That is lost if the disk failed meanwhile, since the kernel says so only once.
func (p *pack) extendUnlocking(lock sync.Locker, record []byte) (lost bool, err error) {
	failures := p.failures
	p.busy = true
	lock.Unlock()
	err = p.extend(record)
	lock.Lock()
	p.busy = false
	return p.failures != failures, err
}

func (s *Store) announce(p *pack, r record, quick release.QuickSum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addLocked(p, r, quick)
	if s.arrived != nil {
		close(s.arrived)
		s.arrived = nil
	}
}

// freePackLocked waits for a lane. The lanes are the oldest open packs.
func (s *Store) freePackLocked() (*pack, error) {
	for ; !s.closed; s.turn.Wait() {
		left := s.backlog.lanes()
		for _, p := range s.unsealed {
			if !p.open || left == 0 {
				continue
			} else if !p.busy {
				return p, nil
			}
			left--
		}
		if left > 0 {
			return openPackLocked(s)
		}
	}
	return nil, os.ErrClosed
}

func openPackLocked(s *Store) (*pack, error) {
	path := filepath.Join(s.packDir, packName(s.nextPack))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	p := &pack{path: path, file: file, open: true}
	s.nextPack, s.unsealed = s.nextPack+1, append(s.unsealed, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs = append(s.packs, p)
	return p, nil
}

// roll ends the open packs, so that the next sync seals them.
func (s *Store) roll() {
	s.writing.Lock()
	defer s.writing.Unlock()
	for _, p := range s.unsealed {
		p.open = false
	}
}
