package world

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/google/btree"

	"lodestar/internal/disk"
)

type item struct {
	// head is the key's first bytes, which spare most comparisons a cache miss.
	head    uint64
	key     string
	value   []byte
	damaged bool
}

func keyed(key string) item {
	var head [8]byte
	copy(head[:], key)
	return item{head: binary.BigEndian.Uint64(head[:]), key: key}
}

func (a item) before(b item) bool { return a.head < b.head || a.head == b.head && a.key < b.key }

type tree = btree.BTreeG[item]

func newTree() *tree {
	return btree.NewWithFreeListG(16, item.before, btree.NewFreeListG[item](0))
}

// volume is ordered keys, with what it takes to undo the unsynced batches.
type volume struct {
	name     string
	tree     *tree
	scanned  *tree // being scanned, so a write must go to a copy
	unsynced [][]replaced
	waiting  []func()
	syncing  bool
}

// replaced is what a change overwrote.
type replaced struct {
	item
	existed bool
}

func (v *volume) Get(key string) ([]byte, bool) {
	it, ok := v.tree.Get(keyed(key))
	return it.value, ok
}

func (v *volume) Scan(prefix string, visit func(key string, value []byte) bool) {
	v.ScanFrom(prefix, prefix, visit)
}

func (v *volume) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	outer := v.scanned
	v.scanned = v.tree
	v.tree.AscendGreaterOrEqual(keyed(max(prefix, start)), func(it item) bool {
		return strings.HasPrefix(it.key, prefix) && visit(it.key, it.value)
	})
	v.scanned = outer
}

func (v *volume) apply(changes []disk.Change) {
	if v.scanned == v.tree {
		v.tree = v.tree.Clone()
	}
	batch := make([]replaced, len(changes))
	for i, change := range changes {
		old, fresh := &batch[i], keyed(change.Key)
		if fresh.value = change.Value; change.Delete {
			old.item, old.existed = v.tree.Delete(fresh)
		} else {
			old.item, old.existed = v.tree.ReplaceOrInsert(fresh)
		}
		old.head, old.key = fresh.head, fresh.key
	}
	v.unsynced = append(v.unsynced, batch)
}

func (v *volume) undo(batch []replaced) {
	for _, old := range slices.Backward(batch) {
		if old.existed {
			v.tree.ReplaceOrInsert(old.item)
		} else {
			v.tree.Delete(old.item)
		}
	}
}
