package ondisk

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

const (
	uploadsPath = "/uploads"
	// givePatience is for each request of an upload. The last one waits for a sync of the whole crate.
	givePatience = 2 * time.Minute
)

// Crates is the depot of a node's outbox. It implements depot.Crates.
type Crates struct{ *Ground }

var _ depot.Crates = (*Crates)(nil)

// OpenCrates loads or creates one. Its work pauses for the urgent work of the node's own depot.
func OpenCrates(config Config, own *Depot) (*Crates, error) {
	config.Machines, config.gate = 0, own.gate // a machine gives its crates, and is never asked
	// An app's file is deleted once its crate is stored, so that must not rest on a rotten chunk of an earlier one.
	config.rereads = true
	g, err := openGround(config, time.Minute)
	if err != nil {
		return nil, err
	}
	if config.Self.Machine { // unlike a release, its copy of a crate may be the second of two, and is never read until it is needed
		g.workers.Go(g.scrub)
	}
	g.memory = patch.NewBudget(min(g.computer.Memory/2, patch.MakeMemory))
	return &Crates{g}, nil
}

// Handler serves the site's other members, below where Config.URL points.
func (c *Crates) Handler() http.Handler {
	mux := c.routes()
	mux.Handle(uploadsPath+"/", http.StripPrefix(uploadsPath, c.Uploads()))
	return mux
}

// Retain implements depot.Depot. A crate that is dropped soon after its upload goes at once.
func (c *Crates) Retain(ids []digest.Sum) {
	c.mu.Lock()
	before, kept := c.retained, setOf(ids)
	c.mu.Unlock()
	dropped := slices.DeleteFunc(c.store.Known(), func(id digest.Sum) bool { return kept[id] || before == nil || !c.Retains(id) })
	c.Ground.Retain(ids)
	for _, id := range dropped {
		c.Disown(id)
	}
}

// Pack stores the crate that fill makes. done runs on the loop, and the crate is kept until the next Retain.
func (c *Crates) Pack(fill func(context.Context, release.Sink) (*release.Manifest, error), done func(digest.Sum, error)) {
	var id digest.Sum
	var err error
	letGo := func() {}
	c.config.Loop.Go(func() {
		lease := c.store.Lease()
		defer lease.Close()
		var m *release.Manifest
		if m, err = fill(c.ctx, sinkAboveFloor{c.Ground}); err == nil {
			id, letGo = m.ID(), c.store.Hold(m.ID())
			err = c.commit(m)
		}
	}, func() {
		if err == nil {
			c.keepUntilRetain(id)
		} else {
			c.sweepAgain.Reset(0)
		}
		letGo()
		done(id, err)
	})
}

// errNothingSound ends a salvage that has no crate to make.
var errNothingSound = errors.New("no file of the crate is sound")

// Salvage implements depot.Crates.
func (c *Crates) Salvage(id digest.Sum, done func(depot.Salvaged, error)) {
	var saved depot.Salvaged
	c.Pack(func(_ context.Context, sink release.Sink) (*release.Manifest, error) {
		label, files, err := crate.Open(c.store, id)
		if errors.Is(err, release.ErrMissing) || errors.Is(err, store.ErrNoManifest) {
			return nil, errNothingSound
		} else if err != nil {
			return nil, err
		}
		saved.Label = label
		newest := files[0].Name
		files = slices.DeleteFunc(files, func(file crate.File) bool {
			lost := file.Copy(io.Discard, c.store) != nil
			if lost {
				saved.Lost = append(saved.Lost, file.Name)
			}
			return lost
		})
		if len(files) == 0 {
			return nil, errNothingSound
		}
		if files[0].Name != newest { // or a restore would take an older file for the box's newest
			label.Order, label.Span = label.Order-1, max(0, label.Span-1)
		}
		return crate.Close(label, files, sink)
	}, func(_ digest.Sum, err error) {
		if errors.Is(err, errNothingSound) {
			err = nil
		}
		done(saved, err)
	})
}

// sinkAboveFloor never fills the disk, which the machine's apps need too.
type sinkAboveFloor struct{ *Ground }

func (s sinkAboveFloor) Put(chunk release.Chunk, data []byte) error {
	if err := s.checkFloor(); err != nil {
		return err
	}
	return s.store.Put(chunk, data)
}

// Give implements depot.Crates.
func (c *Crates) Give(id digest.Sum, place int, done func(error)) {
	var err error
	c.config.Loop.Go(func() {
		defer c.store.Hold(id)()
		patient := *c.config.Client
		patient.Timeout = givePatience
		var m *release.Manifest
		if m, err = c.store.Manifest(id); err == nil {
			err = upload.Client{HTTP: &patient, URL: c.config.URL(lan.Replica(place)) + uploadsPath}.Send(c.ctx, m, c.store, nil)
		}
	}, func() { done(err) })
}

// Label implements depot.Labeller.
func (d *Depot) Label(id digest.Sum, done func(message.Crate, error)) {
	var label message.Crate
	var err error
	d.config.Loop.Go(func() { label, _, err = crate.Open(d.store, id) }, func() { done(label, err) })
}

// WriteNewest writes the newest file of a crate that is here to a new file, and gives its name. It blocks.
func (c *Crates) WriteNewest(id digest.Sum, path string) (string, error) {
	_, files, err := crate.Open(c.store, id)
	if err != nil {
		return "", err
	}
	_ = os.Remove(path) // if it stays, the next step fails
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return "", err
	}
	return files[0].Name, errors.Join(files[0].Copy(out, c.store), out.Close())
}
