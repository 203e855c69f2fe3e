package ondisk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/release"
	"lodestar/internal/content/store"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/wait"
)

const (
	// mostForeseen uploads are worked on at once. The others' deploys do that work themselves.
	mostForeseen = 2
	// foreseenLife is how long the outcome is kept after its upload, for the deploy.
	foreseenLife = time.Minute
	// A chunk is looked for at most every arrivalGap, since each Put ends a wait, and for arrivalPatience.
	arrivalGap, arrivalPatience = 2 * time.Millisecond, 30 * time.Second
)

// foresight guesses a release's patch, and has its layers read, while it is still being uploaded, so that its
// save waits for neither. Both depend only on the releases' bytes, and whatever fails here is done again then.
type foresight struct {
	depot *Depot
	// all has a *foreseen for each release.
	all      sync.Map
	underWay atomic.Int32
}

type foreseen struct {
	// base is zero for a first install.
	base digest.Sum
	// guess and read wait for that work.
	guess func() (guess.Found, error)
	read  func()
}

// begin is an upload.Server's Begun. The guess reads few of the new chunks, so those should come first.
func (f *foresight) begin(ctx context.Context, m *release.Manifest, ended <-chan struct{}) []release.Chunk {
	hints, ok := upload.HintsOf(ctx)
	if !ok {
		return nil
	}
	d, work := f.depot, &foreseen{base: hints.Base()}
	base, err := d.store.Manifest(work.base)
	if err != nil && !work.base.IsZero() {
		return nil
	}
	if f.underWay.Add(1) > mostForeseen {
		f.underWay.Add(-1)
		return nil
	}
	source := arrivingSource{d.ctx, d.store, ended}
	work.guess = sync.OnceValues(func() (guess.Found, error) { return guess.Survey(d.ctx, m, base, source) })
	work.read = sync.OnceFunc(func() { hints.Read(m, source) })
	f.all.Store(m.ID(), work)
	go func() {
		var both sync.WaitGroup
		both.Go(work.read)
		_, _ = work.guess() // its deploy asks again
		both.Wait()
		f.underWay.Add(-1)
		select {
		case <-ended:
			wait.For(d.ctx, foreseenLife)
		case <-d.ctx.Done():
		}
		f.all.CompareAndDelete(m.ID(), work)
	}()
	return guess.Sampled(m, base)
}

func (f *foresight) of(id digest.Sum) *foreseen {
	stored, _ := f.all.Load(id)
	work, _ := stored.(*foreseen)
	return work
}

// guessed waits for a guess against the same base, if one was begun. base may be nil.
func (f *foresight) guessed(target, base *release.Manifest) (guess.Found, bool) {
	work, baseID := f.of(target.ID()), digest.Sum{}
	if base != nil {
		baseID = base.ID()
	}
	if work == nil || work.base != baseID {
		return guess.Found{}, false
	}
	found, err := work.guess()
	return found, err == nil
}

// awaitReading keeps a deploy from beginning a layer afresh that is nearly read.
func (f *foresight) awaitReading(id digest.Sum) {
	if work := f.of(id); work != nil {
		work.read()
	}
}

// arrivingSource waits for the chunks that an upload has yet to bring.
type arrivingSource struct {
	ctx   context.Context
	store *store.Store
	ended <-chan struct{}
}

func (a arrivingSource) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	if a.store.Arrival(chunk) != nil {
		a.await(chunk)
	}
	return a.store.Append(buf, chunk)
}

func (a arrivingSource) await(chunk release.Chunk) {
	ctx, cancel := context.WithTimeout(a.ctx, arrivalPatience)
	defer cancel()
	for wait.For(ctx, arrivalGap) {
		arrival := a.store.Arrival(chunk)
		if arrival == nil {
			return
		}
		select {
		case <-arrival:
		case <-ctx.Done():
		case <-a.ended:
			return
		}
	}
}
