package ondisk

import (
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/wait"
)

// collectGarbage deletes nothing before the first Retain. Until then the node has not
// said what it needs, and a release that only this depot holds could be lost.
func (d *Depot) collectGarbage() {
	d.collecting.Lock()
	defer d.collecting.Unlock()
	d.mu.Lock()
	started, at := d.retained != nil, d.retainedAt
	d.mu.Unlock()
	if !started {
		d.reportSurplus(false)
		return
	}
	dropped, err := d.store.Drop(at, d.Retains)
	if dropped {
		d.notify()
	}
	d.reportSurplus(dropped)
	manifestCopies{d}.collect()
	if abandoned := dropUnfinished(d); d.garbage.Swap(false) || dropped || abandoned {
		complete := false
		if err == nil {
			began := time.Now()
			complete, err = d.store.Sweep()
			d.Admission.swept(time.Since(began))
		}
		if !complete {
			d.sweepAgain.Reset(choreRetry)
		}
	}
	if err != nil {
		d.config.Loop.Log().Warn("collecting garbage failed", "error", err)
	}
}

// An upload that broke off can be resumed for resumeWithin, while one part in resumeShare of the disk is free.
const (
	resumeWithin = 6 * time.Hour
	resumeShare  = 5
	resumeLook   = 10 * time.Minute
)

func dropUnfinished(d *Depot) bool {
	before := time.Now()
	if room := d.Room(); room.Free > room.Size/resumeShare {
		before = before.Add(-resumeWithin)
	}
	dropped, left := d.store.Unfinished.Drop(before)
	if left {
		d.collectAgain.Reset(resumeLook)
	}
	return dropped
}

// reportSurplus asks for a newer list if only its age spares a release. It also
// asks after a deletion, since the other two replicas may have just saved that release again.
func (d *Depot) reportSurplus(dropped bool) {
	d.mu.Lock()
	ask := d.onSurplus
	d.mu.Unlock()
	if ask != nil && (dropped || slices.ContainsFunc(d.store.Idle(), func(id digest.Sum) bool { return !d.Retains(id) })) {
		d.config.Loop.Post(ask)
	}
}

const choreRetry = 10 * time.Second

// findAndMendDamage tries the site's other copies before the node's logic hears
// of damage, since that may ask the ground.
func (d *Depot) findAndMendDamage() {
	changed, complete := d.store.Audit()
	if !complete {
		d.auditAgain.Reset(choreRetry)
	}
	if !changed && len(d.store.Damaged()) == 0 {
		return
	}
	for _, damage := range d.store.Damaged() {
		err := d.fetch(d.ctx, damage.Release)
		d.config.Loop.Log().Warn("a release was damaged on disk", "release", damage.Release.Short(), "chunks", len(damage.Chunks), "mended", err == nil)
	}
	d.notify()
}

func (d *Depot) scrub() {
	every := time.Duration(float64(scrubEvery) / d.config.Loop.Speed())
	for pause := time.Second; wait.For(d.ctx, pause); pause = every/2 + rand.N(every) {
		d.store.Scrub(d.ctx, scrubRate)
		d.audit.raise()
	}
}

// signal asks for a chore. Requests made while it waits or runs are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// whenRaised rests after each run, so that a chore takes a tenth of a core at most.
func (d *Depot) whenRaised(s signal, chore func()) {
	for {
		select {
		case <-s:
		case <-d.ctx.Done():
			return
		}
		start := time.Now()
		chore()
		wait.For(d.ctx, 9*time.Since(start))
	}
}
