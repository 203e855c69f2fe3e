package store

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
	"weak"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

// holding is what is known of a committed release. Each commit makes a new one.
type holding struct {
	// damage is nil while the release is believed whole.
	damage *message.Damage
	// since is when the damage was found.
	since time.Time
}

// ErrNoManifest is returned for a release whose manifest is absent, damaged or unreadable.
var ErrNoManifest = errors.New("the release is not here")

// errBadManifest is for one that is gone, or was read and is wrong. A failure to read it proves neither.
var errBadManifest = errors.New("its manifest is damaged")

func (s *Store) manifestPath(id digest.Sum) string { return filepath.Join(s.manifestDir, id.String()) }

func (s *Store) loadCatalog() error {
	names, err := files.Names(s.manifestDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var id digest.Sum
		if id.UnmarshalText([]byte(name)) == nil {
			s.releases[id] = &holding{}
		}
	}
	// A killed process may have renamed a manifest without syncing the name.
	return files.SyncDir(s.manifestDir)
}

// Has reports whether a release is durable and, as far as is known, whole.
func (s *Store) Has(id digest.Sum) bool {
	held := s.holding(id)
	return held != nil && held.damage == nil
}

func (s *Store) holding(id digest.Sum) *holding {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	return s.releases[id]
}

// Known lists the releases, whole or damaged, in order of id.
func (s *Store) Known() []digest.Sum {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	return slices.SortedFunc(maps.Keys(s.releases), digest.Sum.Compare)
}

// Damaged lists what the releases that are no longer whole lack, in order of id.
func (s *Store) Damaged() []message.Damage {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	var damaged []message.Damage
	for _, held := range s.releases {
		if held.damage != nil {
			damaged = append(damaged, *held.damage)
		}
	}
	slices.SortFunc(damaged, func(a, b message.Damage) int { return a.Release.Compare(b.Release) })
	return damaged
}

// Manifest returns a release's manifest, even if some of its chunks are lost. All callers share
// one copy, so in a test each call also looks whether an earlier one has written to it.
func (s *Store) Manifest(id digest.Sum) (*release.Manifest, error) {
	m, err := s.manifest(id)
	if err == nil && testing.Testing() {
		if err := m.Verify(); err != nil {
			panic(err)
		}
	}
	return m, err
}

func (s *Store) manifest(id digest.Sum) (*release.Manifest, error) {
	s.catalog.Lock()
	held, cached := s.releases[id], s.manifests[id].Value()
	s.catalog.Unlock()
	if held != nil && cached != nil {
		return cached, nil
	}
	return s.readManifest(id, held)
}

func (s *Store) readManifest(id digest.Sum, held *holding) (*release.Manifest, error) {
	if held == nil {
		return nil, fmt.Errorf("%w: %s", ErrNoManifest, id.Short())
	}
	data, err := os.ReadFile(s.manifestPath(id))
	// A shortage says nothing of the file. After any other error the release counts as
	// damaged, so that it is mended, but only until a Check succeeds.
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM) {
		return nil, err
	}
	if err != nil || digest.Of(data) != id {
		if s.setDamage(id, held, &message.Damage{Release: id}) {
			s.damaged()
		}
		if err == nil || errors.Is(err, os.ErrNotExist) {
			err = errBadManifest
		}
		return nil, fmt.Errorf("%w: %s: %w", ErrNoManifest, id.Short(), err)
	}
	return s.Decode(data)
}

// Decode is release.Decode, except that all who use one manifest at a time share
// one copy of it. That of a large release takes a hundred megabytes.
func (s *Store) Decode(data []byte) (*release.Manifest, error) {
	id := digest.Of(data)
	turn := &s.decoding[id[0]]
	turn.Lock()
	defer turn.Unlock()
	s.catalog.Lock()
	m := s.manifests[id].Value()
	s.catalog.Unlock()
	if m != nil {
		return m, nil
	}
	m, err := release.Decode(data)
	if err == nil {
		s.catalog.Lock()
		defer s.catalog.Unlock()
		s.shareLocked(m)
	}
	return m, err
}

func (s *Store) shareLocked(m *release.Manifest) {
	if s.manifests[m.ID()].Value() != nil {
		return
	}
	s.manifests[m.ID()] = weak.Make(m)
	runtime.AddCleanup(m, func(id digest.Sum) {
		s.catalog.Lock()
		defer s.catalog.Unlock()
		if s.manifests[id].Value() == nil {
			delete(s.manifests, id)
		}
	}, m.ID())
}

// setDamage does nothing if the release has changed since it was examined.
func (s *Store) setDamage(id digest.Sum, examined *holding, damage *message.Damage) (changed bool) {
	s.catalog.Lock()
	defer s.catalog.Unlock()
	if old := examined.damage; s.releases[id] != examined || old != nil && slices.Equal(old.Chunks, damage.Chunks) {
		return false
	}
	s.releases[id] = &holding{damage: damage, since: time.Now()}
	return true
}

// Check reads a release's manifest from disk and looks up each of its chunks,
// without reading them. It reports whether what Damaged says has changed.
func (s *Store) Check(id digest.Sum) (changed bool) {
	changed, _ = s.check(id)
	return changed
}

// check fails if the disk did.
func (s *Store) check(id digest.Sum) (changed bool, err error) {
	held := s.holding(id)
	m, err := s.readManifest(id, held)
	if held == nil || errors.Is(err, errBadManifest) {
		return s.holding(id) != held, nil
	} else if err != nil {
		return s.holding(id) != held, err
	}
	if missing := s.Missing(m); len(missing) > 0 {
		return s.setDamage(id, held, &message.Damage{Release: id, Chunks: missing}), nil
	}
	if held.damage == nil {
		return false, nil
	}
	// A chunk that several releases share is repaired for all of them.
	err = s.Commit(m)
	return err == nil, err
}

// Reread reads a release's chunks, so that any which is damaged counts as missing.
func (s *Store) Reread(m *release.Manifest) {
	buf := make([]byte, 0, release.MaxChunk)
	for _, chunk := range m.Chunks() {
		s.prove(buf, chunk)
	}
}

// Examine is Check after reading every chunk of the release.
func (s *Store) Examine(id digest.Sum) (changed bool) {
	if m, err := s.Manifest(id); err == nil {
		s.Reread(m)
	}
	return s.Check(id)
}

// Audit reads again the chunks that were set aside, and checks every release.
// It is not complete if the disk failed, and is then worth running again.
func (s *Store) Audit() (changed, complete bool) {
	buf := make([]byte, 0, release.MaxChunk)
	for _, chunk := range s.chunksWhere(func(_ digest.Sum, at place) bool { return at.flaw != sound }) {
		s.prove(buf, chunk)
	}
	complete = len(s.chunksWhere(func(_ digest.Sum, at place) bool { return at.flaw == unreadable })) == 0
	for _, id := range s.Known() {
		one, err := s.check(id)
		changed, complete = changed || one, complete && err == nil
	}
	return changed, complete
}

// Commit makes a release durable. It fails with release.ErrMissing unless every
// chunk is here. The caller should Hold the release until it is retained.
func (s *Store) Commit(m *release.Manifest) error {
	lease := s.Lease()
	defer lease.Close()
	if err := errors.Join(m.Verify(), s.whole(m)); err != nil {
		return err
	}
	draft, err := files.NewDraft(s.manifestDir)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if _, err := m.WriteTo(draft); err != nil {
		return err
	}
	var draftErr error
	var both sync.WaitGroup
	both.Go(func() { draftErr = draft.Sync() })
	err = s.sync()
	both.Wait()
	// Looking again catches chunks that another goroutine's failed sync dropped.
	if err := errors.Join(err, draftErr, s.whole(m)); err != nil {
		return err
	}

	s.naming.RLock()
	defer s.naming.RUnlock()
	if err := draft.Commit(m.ID().String()); err != nil {
		return err
	}
	_ = os.Remove(filepath.Join(s.Unfinished.dir, m.ID().String())) // Most have none, and one that stays expires.
	s.catalog.Lock()
	defer s.catalog.Unlock()
	s.releases[m.ID()] = &holding{}
	s.shareLocked(m)
	return nil
}

func (s *Store) whole(m *release.Manifest) error {
	if missing := s.Missing(m); len(missing) > 0 {
		return fmt.Errorf("%w: release %s lacks %d", release.ErrMissing, m.ID().Short(), len(missing))
	}
	return nil
}
