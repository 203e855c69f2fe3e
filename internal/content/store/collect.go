package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/wait"
)

// Lease spares from collection every chunk that is put or looked up while it is open.
type Lease struct {
	store *Store
	epoch uint32
}

// Lease opens a lease.
func (s *Store) Lease() *Lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	lease := &Lease{store: s, epoch: s.epoch}
	s.leases[lease] = struct{}{}
	return lease
}

// Close ends the lease. It is harmless afterwards.
func (l *Lease) Close() {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	delete(l.store.leases, l)
}

// Hold keeps releases from collection, present or not yet, until it is let go.
func (s *Store) Hold(ids ...digest.Sum) (letGo func()) {
	add := func(n int) {
		s.catalog.Lock()
		defer s.catalog.Unlock()
		for _, id := range ids {
			s.holds[id] += n
			if s.holds[id] == 0 {
				delete(s.holds, id)
			}
			if n < 0 && s.releases[id] != nil {
				s.now++
				s.lastHeld[id] = s.now
			}
		}
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Moment is a place in the order in which a store's holds end.
type Moment uint64

// Present is whenever it is used.
const Present Moment = math.MaxUint64

// Now is after every hold that has ended, and before all others.
func (s *Store) Now() Moment {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	return s.now
}

// Idle lists the releases that are not held, in no order.
func (s *Store) Idle() (ids []digest.Sum) {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	for id := range s.releases {
		if s.holds[id] == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// Drop deletes each release that has not been held since the moment that keep
// speaks for, and that keep refuses. Its chunks stay until Sweep. keep must not call the store.
func (s *Store) Drop(since Moment, keep func(digest.Sum) bool) (dropped bool, err error) {
	s.naming.Lock()
	defer s.naming.Unlock()
	var ids []digest.Sum
	s.catalog.Lock()
	for id := range s.releases {
		if s.holds[id] == 0 && s.lastHeld[id] <= since && !keep(id) {
			ids = append(ids, id)
			delete(s.releases, id)
			delete(s.lastHeld, id)
		}
	}
	s.catalog.Unlock()
	if len(ids) == 0 {
		return false, nil
	}
	for _, id := range ids {
		if removeErr := os.Remove(s.manifestPath(id)); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return true, errors.Join(err, files.SyncDir(s.manifestDir))
}

// mendWithin is how long a damaged manifest holds up sweeps, which cannot tell its chunks from garbage.
const mendWithin = time.Hour

// Sweep frees the chunks of no release. It is not complete if leases may have spared
// some, or a manifest could not be had, and is then worth running again.
func (s *Store) Sweep() (complete bool, err error) {
	s.mu.Lock()
	s.epoch++
	floor, complete := s.epoch, len(s.leases) == 0
	for lease := range s.leases {
		floor = min(floor, lease.epoch)
	}
	s.mu.Unlock()
	for _, id := range s.Known() {
		m, err := s.manifest(id)
		switch held := s.holding(id); {
		case err == nil:
		case held == nil:
			continue
		case !errors.Is(err, errBadManifest):
			return false, err
		case held.damage == nil || time.Since(held.since) < mendWithin:
			return false, nil
		default:
			continue
		}
		if err := s.useAll(m); err != nil {
			return false, err
		}
	}
	if err := useUnfinished(s); err != nil {
		return false, err
	}
	s.rollIfUnused(floor)
	_ = s.sync() // A pack that cannot be synced is sealed all the same.

	s.sealing.Lock()
	defer s.sealing.Unlock()
	packs, survivors := s.forgetUnused(floor)
	if len(packs) == 0 {
		return complete, nil
	}
	if err := dropIndexes(packs...); err != nil {
		return false, err
	}
	for _, p := range packs {
		err = errors.Join(err, s.keepOnly(p, survivors[p]))
	}
	return complete && err == nil, err
}

// useAll spares a release's chunks from a sweep. Everyone shares the manifest, so it is verified, and after
// its use, which also finds a change that was made meanwhile. One that is wrong is read afresh at its next use.
func (s *Store) useAll(m *release.Manifest) error {
	for _, chunk := range m.Chunks() {
		s.use(chunk)
	}
	err := m.Verify()
	if err != nil {
		s.catalog.Lock()
		defer s.catalog.Unlock()
		delete(s.manifests, m.ID())
	}
	return err
}

// rollIfUnused lets the open packs be swept that hold garbage.
func (s *Store) rollIfUnused(floor uint32) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.unsealed {
		p.open = p.open && !slices.ContainsFunc(p.records, func(r record) bool { return s.chunks[r.chunk.Sum].used < floor })
	}
}

// forgetUnused returns the sealed packs that lost chunks or have none, and what stays in each.
func (s *Store) forgetUnused(floor uint32) ([]*pack, map[*pack][]record) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	shrunk := map[*pack]bool{}
	for sum, at := range s.chunks {
		if at.used < floor && !slices.Contains(s.unsealed, at.pack) {
			delete(s.chunks, sum)
			at.pack.live--
			s.bytes -= int64(at.size)
			shrunk[at.pack] = true
		}
	}
	survivors := map[*pack][]record{}
	for sum, at := range s.chunks {
		if shrunk[at.pack] {
			survivors[at.pack] = append(survivors[at.pack], record{release.Chunk{Sum: sum, Size: at.size}, at.offset})
		}
	}
	var packs []*pack
	s.packs = slices.DeleteFunc(s.packs, func(p *pack) bool {
		empty := p.live == 0 && !slices.Contains(s.unsealed, p)
		if empty || shrunk[p] {
			packs = append(packs, p)
		}
		return empty
	})
	return packs, survivors
}

func (s *Store) keepOnly(p *pack, records []record) error {
	if len(records) == 0 {
		return errors.Join(p.file.Close(), os.Remove(p.path))
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.offset, b.offset) })
	var end int64
	for _, r := range records {
		files.Free(p.file, end, int64(r.offset))
		end = r.end()
	}
	s.index(p, records)
	return p.file.Truncate(end)
}

// Scrub reads every chunk, at about rate bytes a second, so that damage is
// found while good copies remain elsewhere.
func (s *Store) Scrub(ctx context.Context, rate int) {
	const stride = 4 << 20
	buf, unpaid := make([]byte, 0, release.MaxChunk), 0
	// A share of the sums at a time keeps the list small in a large store.
	for share := range byte(16) {
		for _, chunk := range s.chunksWhere(func(sum digest.Sum, _ place) bool { return sum[0]%16 == share }) {
			s.prove(buf, chunk)
			unpaid += int(chunk.Size) + files.Block
			if unpaid < stride {
				continue
			}
			if !wait.For(ctx, time.Duration(unpaid)*time.Second/time.Duration(rate)) {
				return
			}
			unpaid = 0
		}
	}
}

func (s *Store) chunksWhere(chosen func(digest.Sum, place) bool) (chunks []release.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for sum, at := range s.chunks {
		if chosen(sum, at) {
			chunks = append(chunks, release.Chunk{Sum: sum, Size: at.size})
		}
	}
	return chunks
}
