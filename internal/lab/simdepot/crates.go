package simdepot

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	content "lodestar/internal/content/release"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// A crate's patch has real bytes, since parts are signed whole. From a base it is a part in baseGain of the crate.
const baseGain = 4

// CrateShelf has the real manifest, label and index of every crate of a run. Its files are only sizes.
type CrateShelf struct {
	crates, chunks, patches sync.Map
	// mu guards what is witnessed of each crate.
	mu sync.Mutex
}

type packed struct {
	release
	manifest *content.Manifest
	// hosts have synced it, first at the times in syncs. reached is set once the ground has.
	hosts   []*world.Host
	syncs   []time.Duration
	reached bool
}

// Put implements release.Sink.
func (s *CrateShelf) Put(chunk content.Chunk, data []byte) error {
	s.chunks.Store(chunk, slices.Clone(data))
	return nil
}

// Append implements crate.Source.
func (s *CrateShelf) Append(buf []byte, chunk content.Chunk) ([]byte, error) {
	if data, ok := s.chunks.Load(chunk); ok {
		return append(buf, data.([]byte)...), nil
	}
	return buf, content.ErrMissing
}

// Manifest implements crate.Source.
func (s *CrateShelf) Manifest(id digest.Sum) (*content.Manifest, error) {
	if c := s.find(id.Short()); c != nil {
		return c.manifest, nil
	}
	return nil, crate.ErrMalformed
}

func (s *CrateShelf) find(id digest.Short) *packed {
	found, _ := s.crates.Load(id)
	c, _ := found.(*packed)
	return c
}

func (d *Depot) noteSync(id digest.Sum) {
	c, host := d.Shelf.find(id.Short()), d.process.Host()
	if c == nil {
		return
	}
	d.Shelf.mu.Lock()
	defer d.Shelf.mu.Unlock()
	if !slices.Contains(c.hosts, host) {
		c.hosts, c.syncs = append(c.hosts, host), append(c.syncs, host.World().Now())
	}
}

// Syncs has, for each computer that has ever synced a crate, when it first did.
func (s *CrateShelf) Syncs(id digest.Sum) []time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.find(id.Short()).syncs)
}

// Reached reports whether a ground replica has ever applied a crate's patch.
func (s *CrateShelf) Reached(id digest.Sum) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(id.Short()).reached
}

// Site is the one that the depot was opened in.
func (d *Depot) Site() *Site { return d.site }

// Process is the one that opened it.
func (d *Depot) Process() *world.Process { return d.process }

// SizedFile stands for a file of some size, whose bytes follow from its name.
func SizedFile(name string, modified int64, size int) crate.File {
	file := crate.File{Name: name, Modified: modified}
	for at := 0; at < size; at += content.MaxChunk {
		file.Chunks = append(file.Chunks, content.Chunk{Sum: digest.Of(fmt.Append(nil, name, at)), Size: uint32(min(content.MaxChunk, size-at))})
	}
	return file
}

// Crates is a node's depot for them.
type Crates struct {
	*Depot
	// holder is the number of the controller that has a place.
	holder func(place int) int
}

var _ depot.Crates = (*Crates)(nil)

// OpenCrates reads one from a process's disk. Only controllers are fetched from.
func (s *Site) OpenCrates(p *world.Process, self lan.Peer, holder func(place int) int) *Crates {
	if s.crates == nil {
		s.crates = s.catalog.NewSite(0)
	}
	d := &Depot{Catalog: s.catalog, site: s.crates, process: p}
	volume, prefix := p.Volume("depot"), "crates/"+self.String()
	d.releases, d.patches, d.installed = openStore(p, volume, prefix+"/crate/", d.changed), openStore(p, volume, prefix+"/patch/", func() {}), &store{}
	d.releases.mend = func(id digest.Sum) { d.Fetch(id, func(error) {}) }
	d.releases.synced = d.noteSync
	for _, id := range d.releases.order { // a write may outlast its process, and a real store syncs what it finds
		d.noteSync(id)
	}
	if !self.Machine {
		s.crates.members[self.Index] = d
	}
	d.scrubLater()
	return &Crates{d, holder}
}

// IsEmpty reports whether it has no crate, whole or damaged.
func (c *Crates) IsEmpty() bool { return len(c.releases.order) == 0 }

// Pack stores the crate of some files, the newest first.
func (c *Crates) Pack(label message.Crate, files []crate.File, done func(digest.Sum, error)) {
	m, err := crate.Close(label, files, &c.Shelf)
	if err != nil {
		panic(err) // the lab has named the files
	}
	c.Shelf.crates.Store(m.ID().Short(), &packed{release: release{id: m.ID(), size: m.Size()}, manifest: m})
	c.process.After(takes(m.Size(), chunkRate), func() { c.store(m.ID(), func(err error) { done(m.ID(), err) }) })
}

// Salvage implements depot.Crates. The damage is always in the oldest file.
func (c *Crates) Salvage(id digest.Sum, done func(depot.Salvaged, error)) {
	label, files, err := crate.Open(&c.Shelf, id)
	if err != nil {
		panic(err) // the lab has packed it
	}
	sound := files[:len(files)-1]
	saved := depot.Salvaged{Label: label, Lost: []string{files[len(sound)].Name}}
	if len(sound) == 0 {
		c.process.Post(func() { done(saved, nil) })
		return
	}
	c.Pack(label, sound, func(_ digest.Sum, err error) { done(saved, err) })
}

// store keeps a crate until the next Retain, as a real depot does.
func (d *Depot) store(id digest.Sum, done func(error)) {
	d.releases.put(id, func(err error) {
		d.releases.kept = append(d.releases.kept, id)
		done(err)
	})
}

// Give implements depot.Crates.
func (c *Crates) Give(id digest.Sum, place int, done func(error)) {
	finished := false
	finish := func(err error) {
		if !finished {
			finished = true
			done(err)
		}
	}
	c.process.After(takes(c.release(id).size, lanRate), func() {
		c.process.After(builderPatience, func() { finish(errAlone) })
		if to := c.site.members[c.holder(place)]; !c.releases.check(id) {
			finish(errDamaged)
		} else if c.reaches(to) {
			to.process.Post(func() { to.store(id, func(err error) { c.process.Post(func() { finish(err) }) }) })
		}
	})
}

// Label implements depot.Labeller.
func (d *Depot) Label(id digest.Sum, done func(message.Crate, error)) {
	d.process.Post(func() {
		label, _, err := crate.Open(&d.Shelf, id)
		if !d.Has(id) {
			err = errDamaged
		}
		done(label, err)
	})
}

type crateBuild struct{ cancelled bool }

func (*crateBuild) Hurry()    {}
func (b *crateBuild) Cancel() { b.cancelled = true }

// buildCrate is Build for a crate, at either end.
func (d *Depot) buildCrate(order depot.Order, done func(depot.Built, error)) depot.Job {
	job, named := &crateBuild{}, message.Patch{Size: d.release(order.Target).size, Target: order.Target.Short()}
	if !order.Base.IsZero() {
		named.Size, named.Bases = patchHeader+named.Size/baseGain, []digest.Short{order.Base.Short()}
	} else if order.Plain {
		named.Size += patchHeader
	}
	named.ID = digest.Of(fmt.Append(nil, named))
	d.Shelf.patches.Store(named.ID, named)
	d.process.After(takes(named.Size, buildRate), func() {
		d.fetchAll([]digest.Sum{order.Target, order.Base}, func(err error) {
			if err != nil || job.cancelled {
				done(depot.Built{}, errors.Join(err, errCancelled))
				return
			}
			d.process.After(patchGrace, d.patches.use(named.ID))
			d.patches.put(named.ID, func(err error) { done(depot.Built{Patch: named}, err) })
		})
	})
	return job
}

func cratePiece(named message.Patch, index int) []byte {
	data := make([]byte, message.PieceLen(named.Size, index))
	_, _ = rand.NewChaCha8(digest.Of(fmt.Append(nil, named.Target, named.Bases, named.Size, index))).Read(data) // it cannot fail
	return data
}

// applyCrate is Apply for a crate.
func (d *Depot) applyCrate(target *packed, named message.Patch, read depot.PieceReader, done func(error)) {
	d.process.After(takes(target.size, applyRate), func() {
		for index := range message.PieceCount(named.Size) {
			if data, ok := read(index); !ok {
				done(errMissingPiece)
				return
			} else if !bytes.Equal(data, cratePiece(named, index)) {
				done(depot.ErrBadPatch)
				return
			}
		}
		if slices.ContainsFunc(named.Bases, func(base digest.Short) bool { return !d.releases.check(d.Shelf.find(base).id) }) {
			done(errDamaged)
			return
		}
		d.Shelf.mu.Lock()
		target.reached = true
		d.Shelf.mu.Unlock()
		d.store(target.id, done)
	})
}
