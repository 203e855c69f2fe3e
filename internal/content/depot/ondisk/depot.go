// Package ondisk has the real depots: a chunk store, filled by patches, uploads
// and the site's other members. It owns a node's chunks and patches on disk. What to
// keep, build or send is its caller's to decide, and it never reads the ledger or a link.
package ondisk

import (
	"cmp"
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/store"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/heaplimit"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/protocol/message"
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
	// Builders reaches a ground's builders, by HTTPS.
	Builders *http.Client
	// gate, if set, is that of another depot on the same computer.
	gate *urgency.Gate
	// rereads has each chunk of a new release read before that counts as stored, also those that were here already.
	rereads bool
}

const (
	scrubRate  = 32 << 20
	scrubEvery = 6 * time.Hour
)

// Depot is a controller's or an agent's depot. It implements depot.Cluster.
type Depot struct {
	Admission *Admission

	config Config
	store  *store.Store
	disk   *files.Watchdog
	// batchBytes is the most that one request asks of a peer.
	batchBytes int
	// memory is shared by all the patches that are being worked on.
	memory *patch.Budget
	// gate pauses routine work while there is urgent work.
	gate *urgency.Gate
	// ctx ends at Close, which waits for workers.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	collect, audit signal
	collecting     sync.Mutex
	// garbage says that chunks of no release may be in the store.
	garbage atomic.Bool
	// sweepAgain follows a sweep that had to spare some. Each reads every manifest, so Retain does not hasten it.
	sweepAgain *time.Timer
	// collectAgain looks whether an unfinished upload has had its time.
	collectAgain *time.Timer
	// auditAgain follows an audit during which the disk failed.
	auditAgain *time.Timer
	swarms     swarms
	paces      paces
	passing    passing
	tries      tries
	hurried    hurried
	drafts     drafts
	// following has a context.CancelFunc for each release whose draft an agent follows.
	following sync.Map
	// lines has the draftPage.Elders of each release that it has followed, until that is whole.
	lines sync.Map
	// fetches and installs run one at a time for each release and directory.
	fetches  turns[digest.Sum]
	installs turns[string]

	mu sync.Mutex
	// retained is nil before the first Retain. It also holds what arrived since the last.
	retained map[digest.Sum]bool
	// retainedAt is the moment that retained speaks for. A release that was held later is spared.
	retainedAt store.Moment
	lists      uint64
	// onSurplus is nil unless the node's logic must be asked for a newer list.
	onSurplus func()
	watchers  []func()
}

// Open loads or creates a depot.
func Open(config Config) (*Depot, error) { return open(config, batchBytes) }

func open(config Config, batch int) (*Depot, error) {
	heaplimit.Start()
	d := &Depot{config: config, batchBytes: batch, gate: cmp.Or(config.gate, new(urgency.Gate)), disk: files.NewWatchdog(config.Dir), memory: patch.NewBudget(patch.ApplyMemory), collect: newSignal(), audit: newSignal()}
	d.Admission = newAdmission(d)
	var err error
	if d.store, err = store.Open(filepath.Join(config.Dir, "store"), d.audit.raise); err != nil {
		return nil, err
	}
	d.tries = openTries(filepath.Join(config.Dir, triesDir))
	d.passing = passing{inMemory: passingBytes, spill: spill{dir: config.Dir, room: d.Room}}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.collectAgain = time.AfterFunc(resumeLook, d.collect.raise)
	d.sweepAgain = time.AfterFunc(0, func() {
		d.garbage.Store(true)
		d.collect.raise()
	})
	d.auditAgain = time.AfterFunc(0, d.audit.raise)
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
	d.passing.forget()
	return d.store.Close()
}

// Has implements depot.Depot.
func (d *Depot) Has(id digest.Sum) bool { return d.store.Has(id) }

// Stored is the size of its distinct chunks.
func (d *Depot) Stored() int64 { return d.store.Bytes() }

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
func (d *Depot) Retain(ids []digest.Sum) { d.retain(ids, store.Present) }

func (d *Depot) retain(ids []digest.Sum, at store.Moment) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.retained, d.retainedAt = setOf(ids), at
	d.lists++
	d.collect.raise()
}

// since is the wall time that some work took, as logs show it.
func since(began time.Time) time.Duration { return time.Since(began).Round(time.Millisecond) }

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
