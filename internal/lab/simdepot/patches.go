package simdepot

import (
	"errors"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// How long a new upload, and a new patch, is safe from collection.
const grace, patchGrace = depot.Grace, time.Minute

var errAlone = errors.New("no other replica can be reached")

// KeepAWhile covers what a ground replica was given just before it restarted.
func (d *Depot) KeepAWhile() {
	for _, id := range d.releases.ids() {
		d.process.After(grace, d.releases.use(id))
	}
}

// Upload receives a release from an operator's client.
func (d *Depot) Upload(id digest.Sum, done func(error)) {
	r := d.release(id)
	done = d.releases.keepUntil(id, done)
	d.process.After(takes(r.size, chunkRate)+takes(d.lacks(r), lanRate), func() { d.releases.put(id, done) })
}

// keepUntil covers a release until the result is called, however long that takes, and a while after.
func (s *store) keepUntil(id digest.Sum, done func(error)) func(error) {
	letGo := s.use(id)
	return func(err error) {
		s.process.After(grace, letGo)
		done(err)
	}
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
	done = d.releases.keepUntil(id, done)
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
			copied := other.releases.keepUntil(id, func(err error) {
				if err == nil {
					d.process.Post(func() { finish(nil) })
				}
			})
			other.releases.check(id)
			other.Fetch(id, copied)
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

// noLeftovers is the part of depot.Ground that frees what uploads have left, which only a disk that is short is asked to.
type noLeftovers struct{}

func (noLeftovers) Disown(digest.Sum) {}

func (noLeftovers) MakeRoom(_ []digest.Sum, done func()) { done() }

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
	if named, isCrates := d.Shelf.patches.Load(id); isCrates {
		return message.Piece{Data: cratePiece(named.(message.Patch), index)}, d.patches.check(id)
	}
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
