package ondisk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/lend"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/protocol/message"
)

// Apply implements depot.Cluster.
func (d *Depot) Apply(patch message.Patch, read depot.PieceReader, done func(error)) {
	d.apply(patch, read, 0, nil, done)
}

// ApplyArriving implements depot.Overlapper.
func (d *Depot) ApplyArriving(patch message.Patch, read depot.PieceReader, done func(error)) {
	d.apply(patch, read, piecePatience, nil, done)
}

// Abandon implements depot.Abandoner.
func (d *Depot) Abandon(release digest.Short) {
	for _, draft := range d.drafts.of(release) {
		draft.cancel(depot.ErrAbandoned)
	}
}

func (d *Depot) apply(patch message.Patch, read depot.PieceReader, patience time.Duration, loan *lend.Loan, done func(error)) {
	bases, err := d.resolve(patch.Bases...)
	letGoBases, letGoTarget := d.store.Hold(bases...), func() {}
	var target digest.Sum
	ctx, under := d.drafts.begin(d.ctx, patch.Target)
	d.config.Loop.Go(func() {
		defer d.drafts.end(under)
		if err != nil {
			return
		}
		d.Admission.collectFirst(patch.Target)
		lease, began := d.store.Lease(), time.Now()
		defer lease.Close()
		ctx, end := d.work(ctx, patch.Target)
		defer end()
		var m *release.Manifest
		pieces := &pieceStream{ctx: ctx, read: read.Decrypted(patch.Key), patience: patience, count: piecesOf(patch), arrived: began, loan: loan}
		m, err = d.unpack(ctx, patch, bases, pieces, under.through(d.store))
		for loan != nil && errors.Is(err, depot.ErrBadPatch) && loan.Again() {
			d.garbage.Store(true)
			m, err = d.unpack(ctx, patch, bases, pieces, under.through(d.store))
		}
		lent := 0
		if err == nil && loan != nil {
			lent = loan.Confirm()
		}
		if err == nil {
			target, letGoTarget = m.ID(), d.store.Hold(m.ID())
			err = d.withMending(append(bases, target), func() error { return d.commit(m) })
		}
		var supplied suppliedError
		switch {
		case err == nil:
			d.config.Loop.Log().Info("applied a patch", "release", patch.Target, "bytes", max(patch.Size, pieces.size), "took", since(pieces.arrived), "ahead", pieces.arrived.Sub(began).Round(time.Millisecond), "lent", lent)
		case m == nil && errors.As(context.Cause(ctx), &supplied):
			target, err = supplied.release, nil
			d.config.Loop.Log().Info("gave up a patch, since its release has come another way", "release", patch.Target, "after", since(began))
		case errors.Is(context.Cause(ctx), depot.ErrAbandoned):
			err = depot.ErrAbandoned
			fallthrough
		default:
			d.garbage.Store(true)
		}
	}, func() {
		if err == nil {
			d.keepUntilRetain(target)
		}
		letGoBases()
		letGoTarget()
		done(err)
	})
}

// resolve finds the releases that abbreviations name.
func (d *Depot) resolve(shorts ...digest.Short) (ids []digest.Sum, err error) {
	known := d.store.Known()
	for _, short := range shorts {
		i := slices.IndexFunc(known, func(id digest.Sum) bool { return id.Short() == short })
		if i < 0 {
			return nil, fmt.Errorf("%w: %s", store.ErrNoManifest, short)
		}
		ids = append(ids, known[i])
	}
	return ids, nil
}

func (d *Depot) manifests(ids []digest.Sum) ([]*release.Manifest, error) {
	manifests := make([]*release.Manifest, len(ids))
	for i, id := range ids {
		var err error
		if manifests[i], err = d.store.Manifest(id); err != nil {
			return nil, err
		}
	}
	return manifests, nil
}

// unpack puts a patch's new chunks in the store, and returns its target.
func (d *Depot) unpack(ctx context.Context, patch message.Patch, baseIDs []digest.Sum, pieces *pieceStream, sink release.Sink) (target *release.Manifest, err error) {
	err = d.withMending(baseIDs, func() error {
		bases, err := d.manifests(baseIDs)
		if err != nil {
			return err
		}
		pieces.rewind()
		if target, err = d.decode(ctx, pieces, bases, d.store, sink); err != nil || target != nil {
			return err
		}
		ids, err := d.resolve(patch.Target)
		if err == nil {
			target, err = d.store.Manifest(ids[0])
		}
		return err
	})
	switch {
	case err == nil && target.ID().Short() != patch.Target:
		return nil, fmt.Errorf("%w: it gives release %s, not %s", depot.ErrBadPatch, target.ID().Short(), patch.Target)
	case err != nil && pieces.lost.Load():
		return nil, errLostPiece
	case err != nil && ctx.Err() == nil:
		return nil, classify(err, d.Room())
	}
	return target, err
}

// someRoom, if it is free again once a patch has failed, was taken by its temporary files.
const someRoom = 4 << 20

// classify says whether a patch's failure is its own, given the room that it left.
func classify(err error, after depot.Room) error {
	switch {
	case files.IsFull(err) && after.Free >= someRoom:
		return fmt.Errorf("%w: %w", depot.ErrNoScratch, err)
	case files.IsFull(err), isDamage(err), disk.Failed(err):
		return err
	}
	return fmt.Errorf("%w: %w", depot.ErrBadPatch, err)
}

func isDamage(err error) bool {
	return errors.Is(err, release.ErrMissing) || errors.Is(err, store.ErrNoManifest)
}

// withMending runs work again whenever it meets damage that the site's other
// members can mend. What they cannot is then listed in Damaged.
func (d *Depot) withMending(ids []digest.Sum, work func() error) error {
	err := work()
	for attempt := 0; attempt < 2 && isDamage(err); attempt++ {
		var unmended error
		for _, id := range ids {
			// Reading it all finds the rest of the damage, so one repair is enough.
			if d.store.Examine(id) {
				d.notify()
			}
			unmended = errors.Join(unmended, d.fetch(d.ctx, id))
		}
		// The work may not need what is still missing.
		if err = work(); unmended != nil {
			break
		}
	}
	return err
}
