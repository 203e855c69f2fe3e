package world

import (
	"bytes"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"lodestar/internal/platform/disk"
)

type item struct {
	key     string
	value   []byte
	damaged bool
}

// store is a volume's items, by key.
type store interface {
	Get(item) (item, bool)
	ReplaceOrInsert(item) (old item, existed bool)
	Delete(item) (old item, existed bool)
	AscendGreaterOrEqual(item, btree.ItemIteratorG[item])
	clone() store
}

// newStore gives blobs a hash table, since they are many and seldom listed.
func newStore(volume string) store {
	if volume == BlobVolume {
		return &table{map[string]item{}}
	}
	return tree{btree.NewWithFreeListG(16, func(a, b item) bool { return a.key < b.key }, btree.NewFreeListG[item](0))}
}

type tree struct{ *btree.BTreeG[item] }

func (t tree) clone() store { return tree{t.Clone()} }

type table struct{ items map[string]item }

func (t *table) clone() store { return &table{maps.Clone(t.items)} }

func (t *table) Get(it item) (item, bool) {
	found, ok := t.items[it.key]
	return found, ok
}

func (t *table) ReplaceOrInsert(it item) (item, bool) {
	old, existed := t.Get(it)
	t.items[it.key] = it
	return old, existed
}

func (t *table) Delete(it item) (item, bool) {
	old, existed := t.Get(it)
	delete(t.items, it.key)
	return old, existed
}

func (t *table) AscendGreaterOrEqual(from item, visit btree.ItemIteratorG[item]) {
	for _, key := range slices.Sorted(maps.Keys(t.items)) {
		if key >= from.key && !visit(t.items[key]) {
			return
		}
	}
}

// volume is ordered keys, with what it takes to undo the unsynced batches.
type volume struct {
	name  string
	items store
	// reading is held for what a read changes, since those within Each run at once.
	reading  sync.Mutex
	scanned  []store // being scanned, so a write must go to a copy
	unsynced [][]replaced
	// lastSynced can undo the last batches that are on disk.
	lastSynced  [][]replaced
	lastDeleted item
	waiting     []func()
	// syncing is set while an fsync is under way, and ends it at once.
	syncing func()
	// covered counts the unsynced batches that it will make durable.
	covered int
}

// replaced is what a change overwrote.
type replaced struct {
	item
	existed bool
}

// recent has values that were written lately, by their hashes. A site's replicas write the
// same bytes at about the same time, and so come to share one copy.
type recent [256][]byte

var recentSeed = maphash.MakeSeed()

func (r *recent) share(value []byte) []byte {
	const leastWorthIt = 64
	if len(value) < leastWorthIt {
		return value
	}
	slot := &r[maphash.Bytes(recentSeed, value)%uint64(len(r))]
	if !bytes.Equal(*slot, value) {
		*slot = slices.Clip(value)
	}
	return *slot
}

func (v *volume) beginScan() (end func()) {
	v.reading.Lock()
	defer v.reading.Unlock()
	items := v.items
	v.scanned = append(v.scanned, items)
	return func() {
		v.reading.Lock()
		defer v.reading.Unlock()
		at := slices.Index(v.scanned, items)
		v.scanned = slices.Delete(v.scanned, at, at+1)
	}
}

func (v *volume) apply(changes []disk.Change, written *recent) {
	if slices.Contains(v.scanned, v.items) {
		v.items = v.items.clone()
	}
	batch := make([]replaced, len(changes))
	for i, change := range changes {
		old, fresh := &batch[i], item{key: change.Key, value: written.share(change.Value)}
		if change.Delete {
			old.item, old.existed = v.items.Delete(fresh)
		} else {
			old.item, old.existed = v.items.ReplaceOrInsert(fresh)
		}
		old.key = change.Key
	}
	v.unsynced = append(v.unsynced, batch)
}

func (v *volume) undo(batch []replaced) {
	for _, old := range slices.Backward(batch) {
		if old.existed {
			v.items.ReplaceOrInsert(old.item)
		} else {
			v.items.Delete(old.item)
		}
	}
}
