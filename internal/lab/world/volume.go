package world

import (
	"slices"
	"strings"

	"github.com/google/btree"

	"lodestar/internal/disk"
)

type item struct {
	key     string
	value   []byte
	damaged bool
}

type tree = btree.BTreeG[item]

func newTree() *tree {
	return btree.NewWithFreeListG(16, func(a, b item) bool { return a.key < b.key }, btree.NewFreeListG[item](0))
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
	it, ok := v.tree.Get(item{key: key})
	return it.value, ok
}

func (v *volume) Scan(prefix string, visit func(key string, value []byte) bool) {
	v.ScanFrom(prefix, prefix, visit)
}

func (v *volume) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	outer := v.scanned
	v.scanned = v.tree
	v.tree.AscendGreaterOrEqual(item{key: max(prefix, start)}, func(it item) bool {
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
		old := &batch[i]
		if change.Delete {
			old.item, old.existed = v.tree.Delete(item{key: change.Key})
		} else {
			old.item, old.existed = v.tree.ReplaceOrInsert(item{key: change.Key, value: change.Value})
		}
		old.key = change.Key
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
