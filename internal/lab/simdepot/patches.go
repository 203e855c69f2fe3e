package simdepot

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// How long a new upload, and a new patch, is safe from collection.
const grace, patchGrace = depot.Grace, time.Minute

var (
	errAlone        = errors.New("no other replica can be reached")
	errMissingPiece = errors.New("a piece is missing")
)

// KeepAWhile covers what a ground replica was given just before it restarted.
func (d *Depot) KeepAWhile() {
	for _, id := range d.releases.ids() {
		d.process.After(grace, d.releases.use(id))
	}
}

// Upload receives a release from an operator's client.
func (d *Depot) Upload(id digest.Sum, done func(error)) {
	r := d.release(id)
	d.process.After(grace, d.releases.use(id))
	d.process.After(takes(r.size, chunkRate)+takes(d.lacks(r), lanRate), func() { d.releases.put(id, done) })
}

// Collect implements depot.Ground.
func (d *Depot) Collect() func([]digest.Sum) {
	began := d.releases.ended
	return func(wanted []digest.Sum) { d.releases.retainAt(wanted, began) }
}

// OnSurplus implements depot.Ground.
func (d *Depot) OnSurplus(collect func()) { d.releases.surplus = collect }

// Secure implements depot.Ground.
func (d *Depot) Secure(id digest.Sum, done func(error)) {
	d.process.After(grace, d.releases.use(id))
	d.releases.check(id)
	d.Fetch(id, func(err error) {
		if err != nil {
			done(err)
			return
		}
		finished := false
		finish := func(err error) {
			if !finished {
				finished = true
				done(err)
			}
		}
		const patience = 5 * time.Second
		wait := patience
		for _, other := range d.site.members {
			if !d.reaches(other) || other.StandsBy {
				continue
			}
			wait = max(wait, patience+takes(other.lacks(d.release(id)), lanRate))
			other.process.After(grace, other.releases.use(id))
			other.releases.check(id)
			other.Fetch(id, func(err error) {
				if err == nil {
					d.process.Post(func() { finish(nil) })
				}
			})
		}
		d.process.After(wait, func() { finish(errAlone) })
	})
}

// Measure implements depot.Ground.
func (d *Depot) Measure(id digest.Sum, bases []digest.Sum, done func(depot.Measured, error)) {
	d.process.After(startup, func() {
		if _, ok := d.releases.items[id]; !ok {
			done(depot.Measured{}, depot.ErrAbsent)
			return
		}
		r := d.release(id)
		m := depot.Measured{Size: r.size}
		for _, base := range bases {
			added, guess := r.size, r.size
			if d.hasManifest(base) {
				added, guess = r.newChunkBytes(d.release(base)), r.newBytes(d.release(base))
			}
			m.Added, m.Guesses = append(m.Added, added), append(m.Guesses, patchHeader+guess)
		}
		done(m, nil)
	})
}

// Compare implements depot.Ground.
func (d *Depot) Compare(id digest.Sum, bases []digest.Sum, done func([]int64)) {
	d.process.After(startup, func() {
		added := slices.Repeat([]int64{message.MaxPatchSize}, len(bases))
		for i, base := range bases {
			if d.hasManifest(id) && d.hasManifest(base) {
				added[i] = d.release(id).newChunkBytes(d.release(base))
			}
		}
		done(added)
	})
}

// hasManifest counts the other replicas', since the real depot asks them.
func (d *Depot) hasManifest(id digest.Sum) bool {
	_, here := d.releases.items[id]
	return here || d.obtainable(id)
}

// Stored is the bytes of the chunks and of the patches that are here. Each
// release counts for what it adds to its app's last one before.
func (d *Depot) Stored() (releases, patches int64) {
	for _, line := range d.versions {
		var last *release
		for _, r := range line {
			if !d.Has(r.id) {
				continue
			}
			if last == nil {
				releases += r.size
			} else {
				releases += r.newChunkBytes(last)
			}
			last = r
		}
	}
	for id := range d.patches.items {
		patches += d.built(id).Size
	}
	return releases, patches
}

// Room implements depot.Ground. A simulated disk has no end.
func (d *Depot) Room() depot.Room {
	if d.Full {
		return depot.Room{}
	}
	return depot.Room{Free: 1 << 60}
}

// Disown implements depot.Ground. It is only asked of a disk that is short.
func (d *Depot) Disown(digest.Sum) {}

func (d *Depot) useAll(ids []digest.Sum) (letGo func()) {
	var uses []func()
	for _, id := range ids {
		uses = append(uses, d.releases.use(id))
	}
	return func() {
		for _, end := range uses {
			end()
		}
	}
}

func (d *Depot) fetchAll(ids []digest.Sum, done func(error)) {
	if len(ids) == 0 || ids[0].IsZero() {
		done(nil)
		return
	}
	d.releases.check(ids[0])
	d.Fetch(ids[0], func(err error) {
		if err != nil {
			done(err)
			return
		}
		d.fetchAll(ids[1:], done)
	})
}

// HasPatch implements depot.Ground.
func (d *Depot) HasPatch(id digest.Sum) bool { return d.patches.has(id) }

// Piece implements depot.Ground.
func (d *Depot) Piece(id digest.Sum, index int) (message.Piece, bool) {
	p := d.built(id)
	if !d.patches.check(id) || index < 0 || index >= message.PieceCount(p.Size) {
		return message.Piece{}, false
	}
	return p.tree.Piece(index, p.Key.Crypt(index, p.data(index))), true
}

// FetchPatch implements depot.Ground.
func (d *Depot) FetchPatch(id digest.Sum, done func(error)) {
	held := func() bool {
		return slices.ContainsFunc(d.site.members, func(other *Depot) bool { return d.reaches(other) && other.patches.check(id) })
	}
	d.process.After(startup, func() {
		switch {
		case d.HasPatch(id):
			done(nil)
		case !held():
			done(depot.ErrAbsent)
		default:
			d.process.After(takes(d.built(id).Size, lanRate), func() {
				if held() {
					d.patches.put(id, done)
				} else {
					done(depot.ErrAbsent)
				}
			})
		}
	})
}

// RetainPatches implements depot.Ground.
func (d *Depot) RetainPatches(ids []digest.Sum) { d.patches.retain(ids) }

// Apply implements depot.Cluster.
func (d *Depot) Apply(named message.Patch, read depot.PieceReader, done func(error)) {
	if target := d.Shelf.find(named.Target); target != nil {
		d.applyCrate(target, named, read, done)
		return
	}
	p := d.built(named.ID)
	if p == nil || p.Target != named.Target {
		d.process.Post(func() { done(depot.ErrBadPatch) })
		return
	}
	needed := []digest.Sum{p.target.id}
	for _, base := range p.bases {
		needed = append(needed, base.id)
	}
	release := d.useAll(needed)
	a := &application{target: p.Target}
	a.end = func(made bool, err error) {
		d.applies = slices.DeleteFunc(d.applies, func(other *application) bool { return other == a })
		delete(d.hurried, p.Target)
		if made && err == nil {
			d.releases.put(p.target.id, done)
		} else {
			d.process.Post(func() { done(err) })
		}
		release()
	}
	a.task = d.applying().run(p.apply, d.hurried[p.Target], func() {
		if slices.Contains(d.applies, a) {
			a.end(true, d.tryPatch(p, read.Decrypted(named.Key)))
		}
	})
	d.applies, d.controller = append(d.applies, a), true
}

// An application is a patch that is being applied.
type application struct {
	*task
	target digest.Short
	end    func(made bool, err error)
}

// Abandon implements depot.Abandoner.
func (d *Depot) Abandon(release digest.Short) { d.stopApplying(release, depot.ErrAbandoned) }

func (d *Depot) stopApplying(release digest.Short, err error) {
	for _, a := range slices.Clone(d.applies) {
		if a.target == release {
			d.applying().stop(a.task)
			a.end(false, err)
		}
	}
}

// Hurry has a release's patch pause the others that are being applied.
func (d *Depot) Hurry(release digest.Short) {
	d.hurried[release] = true
	for _, a := range d.applies {
		if a.target == release {
			d.applying().change(func() { a.urgent = true })
		}
	}
}

func (d *Depot) tryPatch(p *patch, read depot.PieceReader) error {
	for i := range message.PieceCount(p.Size) {
		if data, ok := read(i); !ok {
			return errMissingPiece
		} else if !bytes.Equal(data, p.data(i)) {
			return depot.ErrBadPatch
		}
	}
	if slices.ContainsFunc(p.bases, func(base *release) bool { return !d.releases.check(base.id) }) {
		return errDamaged
	}
	if len(p.repairs) == 0 {
		return nil
	}
	broken, ok := d.releases.items[p.target.id]
	if !ok {
		return depot.ErrAbsent
	}
	broken.Damaged = slices.DeleteFunc(slices.Clone(broken.Damaged), func(chunk uint32) bool { return slices.Contains(p.repairs, chunk) })
	if len(broken.Damaged) > 0 {
		broken.Noticed = true
		d.releases.set(p.target.id, broken)
		d.changed()
		return errDamaged
	}
	return nil
}
