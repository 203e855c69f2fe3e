package disk

import (
	"maps"
	"slices"
	"strings"
)

// Overlay holds changes in memory, and reads as if they had been made to Base.
type Overlay struct {
	Base    Reader
	changed map[string]Change
}

// Set stores value under key. The overlay owns it.
func (o *Overlay) Set(key string, value []byte) { o.add(Change{Key: key, Value: value}) }

// Delete removes key.
func (o *Overlay) Delete(key string) { o.add(Change{Key: key, Delete: true}) }

func (o *Overlay) add(change Change) {
	if o.changed == nil {
		o.changed = map[string]Change{}
	}
	o.changed[change.Key] = change
}

// Drain returns the last change of each key, in order of key, and forgets them.
func (o *Overlay) Drain() []Change {
	changes := slices.SortedFunc(maps.Values(o.changed), func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	o.changed = nil
	return changes
}

// Get implements Reader.
func (o *Overlay) Get(key string) ([]byte, bool) {
	if c, ok := o.changed[key]; ok {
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
	var fresh []string
	for key := range o.changed {
		if strings.HasPrefix(key, prefix) && key >= start {
			fresh = append(fresh, key)
		}
	}
	slices.Sort(fresh)
	more := true
	offer := func(key string, value []byte) {
		c, changed := o.changed[key]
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
