package ondisk

import (
	"context"
	"errors"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

const builderPath = "/builder/v1"

const (
	// A builder keeps a release for keepUsed after its last use, since it is likely to be the next one's base.
	keepUsed = 7 * 24 * time.Hour
	// It lets the longest unused go while less than one part in spareShare of its disk is free, but none used within depot.Grace.
	spareShare = 5
	// tidyGap is the time between its looks at that.
	tidyGap = 20 * time.Second
)

// commission asks a builder for a difference.
type commission struct {
	Recipe recipe `cbor:"1,keyasint"`
	// Name is random. It names the job, and divides the answer's parts.
	Name   string `cbor:"2,keyasint"`
	Urgent bool   `cbor:"3,keyasint,omitempty"`
}

// outcome follows the patch in the answer.
type outcome struct {
	Error   string       `cbor:"1,keyasint,omitempty"`
	Largest []patch.Cost `cbor:"2,keyasint,omitempty"`
}

// Builder is the depot of a computer that only makes and checks patches. It asks nobody for anything,
// and all that it stores is a cache of what the ground's replicas have sent it.
type Builder struct {
	*Depot
	computer depot.Computer
	begun    *begun
	// jobs has the *urgency.Job of each commission, by name.
	jobs sync.Map
	// Making, Made and Failed count its commissions, and Checked the patches of others that it has passed.
	Making, Made, Failed, Checked atomic.Int64
	// used is when each release was last sent or read. Depot.mu guards it.
	used map[digest.Sum]time.Time
}

// OpenBuilder loads or creates a builder's depot. It needs only config's Dir and Loop.
func OpenBuilder(config Config) (*Builder, error) {
	// Like an agent's, its copies are checked at each use, and need no scrubbing.
	config.Self, config.URL = lan.Machine(0), func(lan.Peer) string { return "" }
	d, err := Open(config)
	if err != nil {
		return nil, err
	}
	b := &Builder{Depot: d, computer: thisComputer(builderShare), used: map[digest.Sum]time.Time{}}
	if b.begun, err = openBegun(filepath.Join(config.Dir, begunDir)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	b.computer.Checks = true
	d.memory = patch.NewBudget(b.computer.Memory)
	b.use(d.store.Known()...)
	d.workers.Go(func() {
		for wait.For(d.ctx, tidyGap) {
			b.tidy(time.Now(), d.Room())
		}
	})
	return b, nil
}

func (b *Builder) use(ids ...digest.Sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, id := range ids {
		b.used[id] = time.Now()
		if b.retained != nil {
			b.retained[id] = true
		}
	}
}

// tidy lets a quarter of the releases go at a time, since what one frees is known only once it has gone.
func (b *Builder) tidy(now time.Time, room depot.Room) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ids := slices.SortedFunc(maps.Keys(b.used), func(x, y digest.Sum) int { return b.used[x].Compare(b.used[y]) })
	for i, id := range ids {
		unused, crowded := now.Sub(b.used[id]), room.Free < room.Size/spareShare && i <= len(ids)/4
		if unused > keepUsed || crowded && unused > depot.Grace {
			delete(b.used, id)
		}
	}
	if len(b.used) < len(ids) || b.retained == nil {
		b.retained, b.retainedAt = setOf(slices.Collect(maps.Keys(b.used))), b.store.Now()
		b.collect.raise()
	}
}

// Handler serves the ground's replicas. Whoever mounts it must admit only them.
func (b *Builder) Handler() http.Handler {
	uploads := upload.NewServer(b.store, func(m *release.Manifest) error {
		b.use(m.ID())
		if b.store.Has(m.ID()) && len(b.store.Missing(m)) == 0 {
			return nil
		}
		return b.commit(m)
	}, func() {
		b.garbage.Store(true)
		b.collect.raise()
	})
	uploads.Plain = true // Compressing was half of all that a replica did for a builder.
	mux := http.NewServeMux()
	mux.Handle(builderPath+"/uploads/", http.StripPrefix(builderPath+"/uploads", uploads))
	mux.HandleFunc("GET "+builderPath+"/computer", b.serveComputer)
	mux.HandleFunc("POST "+builderPath+"/patches", b.servePatch)
	mux.HandleFunc("POST "+builderPath+"/checks", b.serveCheck)
	return mux
}

func (b *Builder) serveComputer(w http.ResponseWriter, r *http.Request) {
	if job, ok := b.jobs.Load(r.URL.Query().Get("hurry")); ok {
		job.(*urgency.Job).Hurry()
	}
	_, _ = w.Write(wire.Encode(b.begun.on(b.computer)))
}

// servePatch answers with two parts: the patch as it is made, and then its outcome.
func (b *Builder) servePatch(w http.ResponseWriter, r *http.Request) {
	c, err := readAnswer[commission](r.Body)
	parts := multipart.NewWriter(flushing{w})
	if err == nil {
		err = parts.SetBoundary(c.Name)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	var ended outcome
	made, err := parts.CreatePart(nil)
	if err == nil {
		ended.Largest, err = b.make(r.Context(), made, c)
	}
	if err != nil {
		ended.Error = err.Error()
	}
	if last, err := parts.CreatePart(nil); err == nil {
		_, _ = last.Write(wire.Encode(ended))
		_ = parts.Close()
	}
}

func (b *Builder) make(ctx context.Context, w io.Writer, c commission) ([]patch.Cost, error) {
	ids, began := append([]digest.Sum{c.Recipe.Target}, c.Recipe.Bases...), time.Now()
	defer b.store.Hold(ids...)()
	end, err := b.tries.begin(c.Recipe.work())
	if err != nil {
		return nil, err
	}
	defer end()
	ctx, job := b.gate.Begin(ctx, c.Urgent)
	defer job.End()
	b.jobs.Store(c.Name, job)
	defer b.jobs.Delete(c.Name)
	b.Making.Add(1)
	defer b.Making.Add(-1)
	largest, err := b.makeDifference(ctx, b.begun, w, c.Recipe)
	log := b.config.Loop.Log().With("release", c.Recipe.Target.Short(), "effort", c.Recipe.Effort)
	switch {
	case err == nil:
		b.Made.Add(1)
		log.Info("made a patch", "took", since(began))
	case ctx.Err() == nil:
		b.Failed.Add(1)
		log.Warn("a patch could not be made", "error", err)
	}
	examineIfDamaged(b.Depot, ids, err)
	return largest, err
}

// examineIfDamaged finds the rest of the damage that some work met, so that the next upload mends it.
func examineIfDamaged(d *Depot, ids []digest.Sum, err error) {
	for i := 0; isDamage(err) && i < len(ids); i++ {
		d.store.Examine(ids[i])
	}
}

// flushing sends each write at once, so that the patch can be checked as it is made.
type flushing struct{ http.ResponseWriter }

func (f flushing) Write(p []byte) (int, error) {
	n, err := f.ResponseWriter.Write(p)
	if err == nil {
		err = http.NewResponseController(f.ResponseWriter).Flush()
	}
	return n, err
}
