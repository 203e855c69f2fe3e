// Package store keeps releases on disk as deduplicated chunks in pack files.
//
// Chunks are durable before the manifest that names them appears, and a
// manifest is gone before its chunks are freed. Nothing is ever moved, so
// collection needs no spare space. Every read is checked: against its hash, or
// against the release.QuickSum of bytes that have passed that since the start.
// It knows no other node, and leaves what to keep and where to mend from to its depot.
package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"weak"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/disk/pace"
)

// Store is one process's chunks and manifests. It is safe for concurrent use.
// Its locks are taken in the order in which they are declared.
type Store struct {
	Unfinished Unfinished
	Proofs     Proofs

	packDir, manifestDir string
	// damaged is told that a chunk or manifest was found bad, or good again.
	damaged func()

	// naming is held to read while a manifest is committed, and to write while
	// some are deleted.
	naming sync.RWMutex
	// sealing serialises syncs, sweeps and changes to index files.
	sealing sync.Mutex

	writing  sync.Mutex
	unsealed []*pack
	nextPack int
	closed   bool
	backlog  backlog
	// turn is signalled as each Put ends its write.
	turn *sync.Cond

	mu     sync.Mutex
	packs  []*pack
	chunks map[digest.Sum]place
	// bytes sums their sizes.
	bytes int64
	// epoch advances at each collection, which spares chunks used since the
	// oldest lease began.
	epoch  uint32
	leases map[*Lease]struct{}
	// arrived is closed by the next Put, if anyone waits.
	arrived chan struct{}

	// decoding has a lock for each first byte of a manifest's id.
	decoding [256]sync.Mutex

	catalog  sync.Mutex
	releases map[digest.Sum]*holding
	holds    map[digest.Sum]int
	// now counts the holds that have ended, and lastHeld is its value after each release's last.
	now       Moment
	lastHeld  map[digest.Sum]Moment
	manifests map[digest.Sum]weak.Pointer[release.Manifest]
}

type place struct {
	pack         *pack
	offset, size uint32
	used         uint32
	flaw         flaw
	// proven is set if quick came from Proofs.Note.
	proven bool
	// quick is zero until the chunk has been put or read by this process.
	quick release.QuickSum
}

// flaw is why a chunk is set aside. It then counts as missing, so that it is mended,
// but keeps its bytes for as long as a release names it and no other copy has come.
type flaw uint8

const (
	sound flaw = iota
	unreadable
	corrupt
)

// Open loads or creates a store. It calls damaged, from any goroutine, when a
// read finds bad bytes; Audit then says which releases they belong to.
func Open(dir string, damaged func()) (*Store, error) {
	s := &Store{
		packDir: filepath.Join(dir, "packs"), manifestDir: filepath.Join(dir, "manifests"), Unfinished: Unfinished{filepath.Join(dir, "unfinished")}, damaged: damaged,
		chunks: map[digest.Sum]place{}, leases: map[*Lease]struct{}{},
		releases: map[digest.Sum]*holding{}, holds: map[digest.Sum]int{}, lastHeld: map[digest.Sum]Moment{},
		manifests: map[digest.Sum]weak.Pointer[release.Manifest]{},
	}
	s.Proofs = Proofs{s}
	s.backlog = backlog{pacer: pace.New(), shrank: sync.NewCond(&s.writing)}
	s.turn = sync.NewCond(&s.writing)
	if err := files.CheckFormat(dir, 1); err != nil {
		return nil, err
	}
	if err := errors.Join(s.loadPacks(), s.loadCatalog()); err != nil {
		return nil, errors.Join(fmt.Errorf("opening the chunk store: %w", err), s.Close())
	}
	return s, nil
}

func (s *Store) loadPacks() error {
	names, err := files.Names(s.packDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, "%d", &number); err != nil {
			continue
		}
		s.nextPack = max(s.nextPack, number+1)
		if !strings.HasSuffix(name, ".pack") {
			continue
		}
		p := &pack{path: filepath.Join(s.packDir, name)}
		if p.file, err = os.OpenFile(p.path, os.O_RDWR, 0); err != nil {
			return err
		}
		s.packs = append(s.packs, p)
		records, err := p.load()
		if err != nil {
			return err
		}
		for _, r := range records {
			s.addLocked(p, r, 0)
		}
	}
	return nil
}

// Close ends the store. Chunks of no committed release may be lost.
func (s *Store) Close() error {
	s.roll()
	err := s.sync()
	s.sealing.Lock()
	defer s.sealing.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.closed = true
	for _, p := range s.packs {
		err = errors.Join(err, p.file.Close())
	}
	s.packs = nil
	return err
}

func (s *Store) addLocked(p *pack, r record, quick release.QuickSum) {
	if old, ok := s.chunks[r.chunk.Sum]; ok {
		old.pack.live--
	} else {
		s.bytes += int64(r.chunk.Size)
	}
	s.chunks[r.chunk.Sum] = place{pack: p, offset: r.offset, size: r.chunk.Size, used: s.epoch, quick: quick}
	p.live++
}

// Bytes is the size of the distinct chunks, those that await collection too.
func (s *Store) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// holdsLocked reports whether a record is the copy of its chunk that is in use.
func (s *Store) holdsLocked(p *pack, r record) bool {
	at := s.chunks[r.chunk.Sum]
	return at.pack == p && at.offset == r.offset
}

func (s *Store) forget(p *pack, records ...record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range records {
		if s.holdsLocked(p, r) {
			delete(s.chunks, r.chunk.Sum)
			p.live--
			s.bytes -= int64(r.chunk.Size)
		}
	}
}

// use reports whether a chunk is here, and spares it from collection while any open lease lasts.
func (s *Store) use(chunk release.Chunk) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, ok := s.chunks[chunk.Sum]
	if ok && at.used != s.epoch {
		at.used = s.epoch
		s.chunks[chunk.Sum] = at
	}
	return ok && at.size == chunk.Size && at.flaw == sound
}

// Missing returns the first position of each of a release's chunks that is not
// here. Those that are here stay while a lease taken earlier lasts.
func (s *Store) Missing(m *release.Manifest) []uint32 { return s.missing(m.Chunks()) }

func (s *Store) missing(chunks []release.Chunk) []uint32 {
	var missing []uint32
	seen := release.SetOf()
	for i, chunk := range chunks {
		if !s.use(chunk) && seen.Add(&chunks[i]) {
			missing = append(missing, uint32(i))
		}
	}
	return missing
}

// Lacking is Missing for any chunks, and returns those themselves.
func (s *Store) Lacking(chunks []release.Chunk) (lacking []release.Chunk) {
	for _, position := range s.missing(chunks) {
		lacking = append(lacking, chunks[position])
	}
	return lacking
}

// Arrival returns nil if a chunk is here, and otherwise a channel that is
// closed when it might be.
func (s *Store) Arrival(chunk release.Chunk) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at, ok := s.chunks[chunk.Sum]; ok && at.flaw == sound {
		return nil
	}
	if s.arrived == nil {
		s.arrived = make(chan struct{})
	}
	return s.arrived
}

// Append implements release.Source. A chunk that cannot be had is set aside, until a read of it succeeds.
func (s *Store) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	return s.read(buf, chunk, false)
}

// prove reads a chunk and hashes it, which also finds bytes that went wrong between their hashing and Put.
func (s *Store) prove(buf []byte, chunk release.Chunk) { _, _ = s.read(buf, chunk, true) }

func (s *Store) read(buf []byte, chunk release.Chunk, thorough bool) ([]byte, error) {
	s.mu.Lock()
	at := s.chunks[chunk.Sum]
	s.mu.Unlock()
	if at.pack != nil && at.size == chunk.Size {
		grown := slices.Grow(buf, int(chunk.Size))[:len(buf)+int(chunk.Size)]
		data := grown[len(buf):]
		_, err := at.pack.file.ReadAt(data, int64(at.offset)+int64(headerSize))
		switch quick := release.QuickSumOf(data); {
		case err == nil && !thorough && at.flaw == sound && at.quick == quick:
			return grown, nil
		case err == nil && release.ChunkOf(data) == chunk:
			s.setFlaw(chunk, at, sound)
			s.Proofs.Note(chunk, quick)
			return grown, nil
		case err == nil || errors.Is(err, io.EOF):
			s.setFlaw(chunk, at, corrupt)
		case !errors.Is(err, os.ErrClosed):
			s.setFlaw(chunk, at, unreadable)
		}
	}
	return buf, fmt.Errorf("%w: %s", release.ErrMissing, chunk.Sum)
}

// setFlaw does nothing if the chunk has moved since it was read.
func (s *Store) setFlaw(chunk release.Chunk, read place, found flaw) {
	if read.flaw == found {
		return
	}
	s.mu.Lock()
	at, same := s.chunks[chunk.Sum], s.holdsLocked(read.pack, record{chunk, read.offset})
	at.flaw = found
	if same {
		s.chunks[chunk.Sum] = at
	}
	s.mu.Unlock()
	if !same {
		return
	}
	if found == corrupt {
		s.sealing.Lock()
		// If this fails, the damage is only found once more after a restart.
		_ = dropIndexes(read.pack)
		s.sealing.Unlock()
	}
	s.damaged()
}

// index lists a pack's records, unless one is corrupt: the next start then reads the pack itself.
func (s *Store) index(p *pack, records []record) {
	s.mu.Lock()
	believed := !slices.ContainsFunc(records, func(r record) bool { return s.chunks[r.chunk.Sum].flaw == corrupt })
	s.mu.Unlock()
	if believed {
		p.writeIndex(records)
	}
}

// sync makes every chunk put so far durable, or drops it from the index.
func (s *Store) sync() error {
	s.sealing.Lock()
	defer s.sealing.Unlock()
	s.writing.Lock()
	packs := slices.Clone(s.unsealed)
	s.backlog.synced = s.backlog.put
	s.writing.Unlock()
	var err error
	for _, p := range packs {
		err = errors.Join(err, s.syncPack(p))
	}
	return err
}

func (s *Store) syncPack(p *pack) error {
	s.writing.Lock()
	from, to, full := p.synced, len(p.records), !p.growing()
	end := p.size
	s.writing.Unlock()
	err := s.writeOut(p, end)
	if err == nil && from < to {
		if err = p.file.Sync(); err == nil && from == 0 {
			err = files.SyncDir(s.packDir)
		}
	}

	s.writing.Lock()
	p.synced = to
	if err != nil {
		// The kernel may have dropped the pages, so a second sync would prove nothing.
		s.forget(p, p.records[from:]...)
		p.failures++
	}
	records := p.records
	if full {
		p.records = nil
		s.unsealed = slices.DeleteFunc(s.unsealed, func(other *pack) bool { return other == p })
	}
	s.writing.Unlock()

	if full {
		s.mu.Lock()
		records = slices.DeleteFunc(records, func(r record) bool { return !s.holdsLocked(p, r) })
		s.mu.Unlock()
		s.index(p, records)
	}
	return err
}
