package ondisk

import (
	"context"
	"io"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
)

// Load writes a media file with the label's releases. It blocks.
func (g *Ground) Load(ctx context.Context, w io.Writer, label media.Label) error {
	defer g.store.Hold(label.Releases...)()
	for _, id := range label.Releases {
		if err := g.fetch(ctx, id); err != nil {
			return err
		}
	}
	return media.Write(ctx, w, label, g.store)
}

// Source reads the releases that are here. It keeps none from collection.
func (g *Ground) Source() media.Source { return g.store }

// Unload implements media.Depot.
func (d *Depot) Unload(file *media.Reader) (letGo func(), err error) {
	unhold := d.store.Hold(file.Releases...)
	letGo = func() {
		unhold()
		d.collect.raise()
	}
	lease := d.store.Lease()
	defer lease.Close()
	if err := file.Unload(d.ctx, committer{d.store, d}); err != nil {
		d.garbage.Store(true)
		letGo()
		return nil, err
	}
	return letGo, nil
}

type committer struct {
	release.Sink
	depot *Depot
}

func (c committer) Commit(m *release.Manifest) error { return c.depot.commit(m) }

// Lists implements media.Depot.
func (d *Depot) Lists() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.lists
}

// Retains implements media.Depot.
func (d *Depot) Retains(id digest.Sum) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.retained[id]
}
