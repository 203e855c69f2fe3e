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

// A patch that is still arriving is applied in arrivingParts, each of which needs its share of the pieces.
// A missing piece is looked for every pieceGap, for as long as a real depot waits.
const (
	arrivingParts = 4
	pieceGap      = time.Second
	piecePatience = time.Minute
)

var errMissingPiece = errors.New("a piece is missing")

// Apply implements depot.Cluster.
func (d *Depot) Apply(named message.Patch, read depot.PieceReader, done func(error)) {
	d.apply(named, read, 1, done)
}

// ApplyArriving implements depot.Overlapper.
func (d *Depot) ApplyArriving(named message.Patch, read depot.PieceReader, done func(error)) {
	d.apply(named, read, arrivingParts, done)
}

func (d *Depot) apply(named message.Patch, read depot.PieceReader, parts int, done func(error)) {
	terms := d.terms
	d.terms = depot.Terms{}
	if target := d.Shelf.find(named.Target); target != nil {
		d.applyCrate(target, named, read, done)
		return
	}
	p := d.built(named.ID)
	if p != nil && p.whole != nil {
		p = p.whole
	}
	if p == nil || p.Target != named.Target {
		d.process.Post(func() { done(depot.ErrBadPatch) })
		return
	}
	needed := []digest.Sum{p.target.id}
	for _, base := range p.bases {
		needed = append(needed, base.id)
	}
	release := d.useAll(needed)
	a := &application{depot: d, patch: p, read: read.Decrypted(named.Key), parts: parts, target: p.Target, terms: terms}
	a.end = func(made bool, err error) {
		d.applies = slices.DeleteFunc(d.applies, func(other *application) bool { return other == a })
		delete(d.hurried, p.Target)
		if made && err == nil {
			d.site.Rebuilds.noteMade(d, p)
			d.releases.put(p.target.id, done)
		} else {
			d.process.Post(func() { done(err) })
		}
		release()
	}
	d.applies, d.controller = append(d.applies, a), true
	a.advance(0)
}

// An application is a patch that is being applied.
type application struct {
	depot  *Depot
	patch  *patch
	target digest.Short
	read   depot.PieceReader
	end    func(made bool, err error)
	terms  depot.Terms
	// tasks are those that the controller itself has been given.
	tasks []*task
	// begun counts the parts that have begun, and seen the pieces that have been found.
	parts, begun, seen int
}

// advance begins the next part once its pieces are here. It has waited so long for the first that is not.
func (a *application) advance(waited time.Duration) {
	d := a.depot
	if !slices.Contains(d.applies, a) {
		return
	}
	if a.begun == a.parts {
		a.end(true, d.tryPatch(a.patch, a.read))
		return
	}
	needed := (message.PieceCount(a.patch.Size)*(a.begun+1) + a.parts - 1) / a.parts
	for ; a.parts > 1 && a.seen < needed; a.seen, waited = a.seen+1, 0 {
		_, here := a.read(a.seen)
		switch {
		case here:
			continue
		case waited >= piecePatience:
			a.end(false, errMissingPiece)
		default:
			d.process.After(pieceGap, func() { a.advance(waited + pieceGap) })
		}
		return
	}
	part := a.patch.apply
	part.Seconds /= float64(a.parts)
	a.begun++
	changed := min(a.patch.target.size, a.patch.target.growth()*a.patch.novel)
	a.spread(part, 2*changed/int64(a.parts), func() { a.advance(0) })
}

// Abandon implements depot.Abandoner.
func (d *Depot) Abandon(release digest.Short) { d.stopApplying(release, depot.ErrAbandoned) }

func (d *Depot) stopApplying(release digest.Short, err error) {
	for _, a := range slices.Clone(d.applies) {
		if a.target == release {
			for _, t := range a.tasks {
				d.applying().stop(t)
			}
			a.end(false, err)
		}
	}
}

// Hurry has a release's patch pause the others that are being applied.
func (d *Depot) Hurry(release digest.Short) {
	d.hurried[release] = true
	for _, a := range d.applies {
		for _, t := range a.tasks {
			if a.target == release {
				d.applying().change(func() { t.urgent = true })
			}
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
