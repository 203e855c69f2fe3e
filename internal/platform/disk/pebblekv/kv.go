// Package pebblekv is disk.KV on Pebble.
//
// The loop never waits for a write. A batch goes into an overlay in memory,
// which reads consult, and one goroutine commits the batches in order.
package pebblekv

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
)

// closePatience is how long Close waits for a disk that may be full.
const closePatience = 5 * time.Second

// KV is a disk.KV.
type KV struct {
	*database
	loop loop.Loop

	// overlay holds each change until Pebble has it.
	overlay *btree.BTreeG[change]
	// cloning lets the calls of Loop.Each scan at once.
	cloning sync.Mutex
	batches uint64
	// users counts the KV itself, until it is closed, and each that is frozen.
	users atomic.Int64

	wake    chan struct{}
	stop    chan struct{}
	workers sync.WaitGroup
	mu      struct {
		sync.Mutex
		work
	}
}

var _ disk.KV = (*KV)(nil)

// change is a disk.Change and the number of its batch.
type change struct {
	disk.Change
	batch uint64
}

func byKey(a, b change) bool { return a.Key < b.Key }

func keyed(key string) change { return change{Change: disk.Change{Key: key}} }

// work is what the writer has yet to do.
type work struct {
	changes []change
	synced  []func()
}

// Open opens or creates the KV in a directory of its own. A damaged one is
// replaced by an empty one. On a full disk, Open waits for room.
func Open(l loop.Loop, dir string, options Options) (*KV, error) {
	d, err := openDatabase(dir, options, l.Log())
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, err)
	}
	kv := &KV{
		database: d, loop: l, overlay: btree.NewG(16, byKey),
		wake: make(chan struct{}, 1), stop: make(chan struct{}),
	}
	kv.users.Add(1)
	kv.workers.Go(kv.writer)
	kv.workers.Go(func() { d.scrubEvery(time.Duration(float64(scrubInterval)/l.Speed()), kv.stop) })
	return kv, nil
}

// Close makes every Write durable and releases the directory. The loop must
// have stopped, or never have run.
func (kv *KV) Close() error {
	kv.Sync(func() {})
	close(kv.stop)
	closed := make(chan error, 1)
	go func() {
		kv.workers.Wait()
		closed <- kv.leave()
	}()
	for {
		select {
		case err := <-closed:
			return err
		case <-time.After(closePatience):
			if kv.files.waiting.Load() > 0 {
				return errors.New("the disk is full, so the last writes were not saved")
			}
		}
	}
}

// Get returns a key's value.
func (kv *KV) Get(key string) ([]byte, bool) { return reader{kv.db, kv.overlay, kv.must}.Get(key) }

// Scan visits the keys with a prefix in order, until visit returns false.
func (kv *KV) Scan(prefix string, visit func(string, []byte) bool) { kv.ScanFrom(prefix, "", visit) }

// ScanFrom is Scan without the keys before start. It sees no write made by visit.
func (kv *KV) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	kv.cloning.Lock()
	overlay := kv.overlay.Clone()
	kv.cloning.Unlock()
	reader{kv.db, overlay, kv.must}.ScanFrom(prefix, start, visit)
}

// Write applies a batch atomically.
func (kv *KV) Write(b *disk.Batch) {
	kv.batches++
	kv.mu.Lock()
	for _, c := range b.Changes {
		kv.overlay.ReplaceOrInsert(change{c, kv.batches})
		kv.mu.changes = append(kv.mu.changes, change{c, kv.batches})
	}
	kv.mu.Unlock()
	kv.rouse()
}

// Sync calls done on the loop once every earlier Write is durable.
func (kv *KV) Sync(done func()) {
	kv.mu.Lock()
	kv.mu.synced = append(kv.mu.synced, done)
	kv.mu.Unlock()
	kv.rouse()
}

func (kv *KV) rouse() {
	select {
	case kv.wake <- struct{}{}:
	default:
	}
}

// writer commits all that has gathered as one batch, with at most one fsync.
func (kv *KV) writer() {
	for stopping := false; !stopping; {
		select {
		case <-kv.wake:
		case <-kv.stop:
			stopping = true
		}
		kv.mu.Lock()
		w := kv.mu.work
		kv.mu.work = work{}
		kv.mu.Unlock()
		kv.commit(w.changes, len(w.synced) > 0)
		kv.loop.Post(func() {
			kv.trimOverlay(w.changes)
			for _, done := range w.synced {
				done()
			}
		})
	}
}

// trimOverlay forgets changes that Pebble has, unless their keys have changed again.
func (kv *KV) trimOverlay(committed []change) {
	if len(committed) > 0 && committed[len(committed)-1].batch == kv.batches {
		kv.overlay.Clear(false)
		return
	}
	for _, c := range committed {
		if newest, _ := kv.overlay.Get(c); newest.batch == c.batch {
			kv.overlay.Delete(c)
		}
	}
}
