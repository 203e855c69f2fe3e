// Package ondisk has the real depots: a chunk store, filled by patches, uploads
// and the site's other members.
package ondisk

import (
	"context"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/frugal"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/message"
	"lodestar/internal/store"
	"lodestar/internal/wait"
)

// Config places a depot in its site.
type Config struct {
	Dir  string
	Loop loop.Loop
	Self lan.Peer
	// Machines is how many agents the site has.
	Machines int
	// Client reaches the other members' Handlers, at URL + "/content/". URL is
	// "" for a member with no known address. Both are used off the loop.
	Client *http.Client
	URL    func(lan.Peer) string
}

const (
	// arrivalGrace is how long, by the wall clock, a release that the node's
	// logic did not ask for is kept for an intent to name it.
	arrivalGrace = 10 * time.Minute
	scrubRate    = 32 << 20
	scrubEvery   = 6 * time.Hour
)

// Depot is a controller's or an agent's depot. It implements depot.Cluster.
type Depot struct {
	config Config
	store  *store.Store
	// ctx ends at Close, which waits for workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	collect, audit signal
	// garbage says that chunks of no release may be in the store.
	garbage atomic.Bool
	swarms  swarms
	// fetches and installs run one at a time for each release and directory.
	fetches  turns[digest.Sum]
	installs turns[string]

	mu sync.Mutex
	// retained is nil before the first Retain. It also holds what arrived since the last.
	retained map[digest.Sum]bool
	watchers []func()
}

// Open loads or creates a depot.
func Open(config Config) (*Depot, error) {
	frugal.Start()
	d := &Depot{config: config, collect: newSignal(), audit: newSignal()}
	var err error
	if d.store, err = store.Open(filepath.Join(config.Dir, "store"), d.audit.raise); err != nil {
		return nil, err
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.garbage.Store(true)
	d.audit.raise()
	d.workers.Go(func() { d.whenRaised(d.collect, d.collectGarbage) })
	d.workers.Go(func() { d.whenRaised(d.audit, d.findAndMendDamage) })
	// An agent's copy is never the only one that matters, and is checked at each use.
	if !config.Self.Machine {
		d.workers.Go(d.scrub)
	}
	return d, nil
}

// Close stops the depot's work. Calls in progress fail.
func (d *Depot) Close() error {
	d.cancel()
	d.workers.Wait()
	return d.store.Close()
}

// Has implements depot.Depot.
func (d *Depot) Has(id digest.Sum) bool { return d.store.Has(id) }

// Releases implements depot.Depot.
func (d *Depot) Releases() []digest.Sum {
	return slices.DeleteFunc(d.store.Known(), func(id digest.Sum) bool { return !d.store.Has(id) })
}

// Damaged implements depot.Depot.
func (d *Depot) Damaged() []message.Damage { return d.store.Damaged() }

// Watch implements depot.Depot.
func (d *Depot) Watch(changed func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watchers = append(d.watchers, changed)
}

func (d *Depot) notify() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, changed := range d.watchers {
		d.config.Loop.Post(changed)
	}
}

// Retain implements depot.Depot.
func (d *Depot) Retain(ids []digest.Sum) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.retained = setOf(ids)
	d.collect.raise()
}

func setOf(ids []digest.Sum) map[digest.Sum]bool {
	set := make(map[digest.Sum]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// keepUntilRetain covers a new release until the caller has had its say.
func (d *Depot) keepUntilRetain(id digest.Sum) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.retained != nil {
		d.retained[id] = true
	}
}

// keepAWhile covers releases, present or on their way, for arrivalGrace.
func (d *Depot) keepAWhile(ids ...digest.Sum) {
	letGo := d.store.Hold(ids...)
	time.AfterFunc(arrivalGrace, func() {
		letGo()
		d.collect.raise()
	})
}

func (d *Depot) collectGarbage() {
	d.mu.Lock()
	started := d.retained != nil
	d.mu.Unlock()
	if !started {
		return
	}
	dropped, err := d.store.Drop(d.Retains)
	if dropped {
		d.notify()
	}
	if d.garbage.Swap(false) || dropped {
		complete := false
		if err == nil {
			complete, err = d.store.Sweep()
		}
		if !complete {
			d.garbage.Store(true)
			time.AfterFunc(sweepRetry, d.collect.raise)
		}
	}
	if err != nil {
		d.config.Loop.Log().Warn("collecting garbage failed", "error", err)
	}
}

const sweepRetry = 10 * time.Second

// findAndMendDamage tries the site's other copies before the node's logic hears
// of damage, since that may ask the ground.
func (d *Depot) findAndMendDamage() {
	if !d.store.Audit() && len(d.store.Damaged()) == 0 {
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

// turns lets one goroutine at a time work on each key.
type turns[K comparable] struct {
	mu   sync.Mutex
	busy map[K]chan struct{}
}

// take waits for the key's turn, which lasts until end is called.
func (t *turns[K]) take(key K) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.busy[key] != nil {
		ended := t.busy[key]
		t.mu.Unlock()
		<-ended
		t.mu.Lock()
	}
	if t.busy == nil {
		t.busy = map[K]chan struct{}{}
	}
	t.busy[key] = make(chan struct{})
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		close(t.busy[key])
		delete(t.busy, key)
	}
}

// current returns a channel that is closed when the key's turn ends, or nil if nobody has it.
func (t *turns[K]) current(key K) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.busy[key]
}
