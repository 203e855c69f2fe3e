package disk

import (
	"slices"
	"strings"
	"sync"

	"github.com/google/btree"
)

// Overlay holds changes in memory, and reads as if they had been made to Base.
type Overlay struct {
	Base Reader
	// changes has the last of each key, and places its index there.
	changes []Change
	places  map[string]int
	// sorted has their keys, once a scan has met more than mostUnsorted.
	sorted *btree.BTreeG[string]
	// sorting lets several goroutines scan at once, while none writes.
	sorting sync.Mutex
}

const mostUnsorted = 64

// Set stores value under key. The overlay owns it.
func (o *Overlay) Set(key string, value []byte) { o.add(Change{Key: key, Value: value}) }

// Delete removes key.
func (o *Overlay) Delete(key string) { o.add(Change{Key: key, Delete: true}) }

func (o *Overlay) add(change Change) {
	if at, known := o.places[change.Key]; known {
		o.changes[at] = change
		return
	}
	if o.places == nil {
		o.places = map[string]int{}
	}
	o.places[change.Key], o.changes = len(o.changes), append(o.changes, change)
	if o.sorted != nil {
		o.sorted.ReplaceOrInsert(change.Key)
	}
}

// Drain returns the last change of each key, in order of key, and forgets them.
func (o *Overlay) Drain() []Change {
	changes := o.changes
	slices.SortFunc(changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	o.changes, o.places, o.sorted = nil, nil, nil
	return changes
}

func (o *Overlay) changed(key string) (Change, bool) {
	if at, known := o.places[key]; known {
		return o.changes[at], true
	}
	return Change{}, false
}

// Get implements Reader.
func (o *Overlay) Get(key string) ([]byte, bool) {
	if c, ok := o.changed(key); ok {
		return c.Value, !c.Delete
	}
	return o.Base.Get(key)
}

// Scan implements Reader.
func (o *Overlay) Scan(prefix string, visit func(key string, value []byte) bool) {
	o.ScanFrom(prefix, "", visit)
}

// ScanFrom implements Reader.
func (o *Overlay) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	fresh, more := o.changedFrom(prefix, start), true
	offer := func(key string, value []byte) {
		c, changed := o.changed(key)
		if changed {
			value = c.Value
		}
		more = more && (c.Delete || visit(key, value))
	}
	o.Base.ScanFrom(prefix, start, func(key string, value []byte) bool {
		for ; len(fresh) > 0 && fresh[0] <= key; fresh = fresh[1:] {
			if fresh[0] != key {
				offer(fresh[0], nil)
			}
		}
		offer(key, value)
		return more
	})
	for _, key := range fresh {
		offer(key, nil)
	}
}

// changedFrom lists the changed keys that a scan covers, in order.
func (o *Overlay) changedFrom(prefix, start string) (keys []string) {
	o.sorting.Lock()
	defer o.sorting.Unlock()
	if o.sorted == nil && len(o.changes) > mostUnsorted {
		o.sorted = btree.NewOrderedG[string](16)
		for _, change := range o.changes {
			o.sorted.ReplaceOrInsert(change.Key)
		}
	}
	if o.sorted != nil {
		o.sorted.AscendGreaterOrEqual(max(prefix, start), func(key string) bool {
			covered := strings.HasPrefix(key, prefix)
			if covered {
				keys = append(keys, key)
			}
			return covered
		})
		return keys
	}
	for key := range o.places {
		if strings.HasPrefix(key, prefix) && key >= start {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
