package ondisk

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/wait"
)

// Spares makes the spare trees that Derive amends. It implements appdir.Copier.
type Spares struct{ depot *Depot }

// SparesOf gives a depot's.
func SparesOf(d *Depot) Spares { return Spares{d} }

// Hold keeps a release from collection, until it is let go.
func (s Spares) Hold(id digest.Sum) (letGo func()) {
	end := s.depot.store.Hold(id)
	return func() {
		end()
		s.depot.collect.raise()
	}
}

// A release is written in a moment if its files, at a block each besides their bytes, take less than worthSparing.
const worthSparing = 16 << 20

// Worth reports whether a spare of a release would save time, and how many inodes it would take.
func (s Spares) Worth(id digest.Sum) (inodes int64, worth bool) {
	m, err := s.depot.asInstalled(id)
	if err != nil {
		return 0, false
	}
	var size int64
	for _, entry := range m.Entries() {
		if entry.Kind == release.File && isIntact(entry) {
			size += entry.Size() + files.Block
		}
	}
	return int64(len(m.Entries())), size >= worthSparing
}

// Prune turns a spare into one of another release.
func (s Spares) Prune(spare release.Laid, to digest.Sum) error {
	m, err := s.depot.asInstalled(to)
	old := asKept(s.depot, spare)
	if err != nil || old.Manifest == nil {
		return store.ErrNoManifest
	}
	return release.Prune(s.depot.ctx, old, m)
}

// Fill writes what a spare lacks, whenever the depot has no other work.
func (s Spares) Fill(ctx context.Context, spare, own release.Laid, admit func(bytes int64) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.depot.ctx, cancel)()
	kept := asKept(s.depot, spare)
	if kept.Manifest == nil {
		return store.ErrNoManifest
	}
	if err := os.Mkdir(spare.Dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return release.Amend(ctx, kept, kept.Manifest, release.Writing{Source: idleSource{ctx, s.depot}, Kept: asKept(s.depot, own), Admit: admit, Idle: true})
}

// idleSource gives no chunk while the depot fetches, builds, lays out or checks a release.
type idleSource struct {
	ctx   context.Context
	depot *Depot
}

const idleLook = 100 * time.Millisecond

func (s idleSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	for s.depot.hurried.any() || s.depot.installs.any() {
		if !wait.For(s.ctx, idleLook) {
			break
		}
	}
	if err := s.ctx.Err(); err != nil {
		return buf, err
	}
	return s.depot.store.Append(buf, chunk)
}
