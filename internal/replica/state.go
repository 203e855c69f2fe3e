package replica

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"lodestar/internal/disk"
)

// space is one machine's keys. It is both its Tx and its lasting Reader.
type space struct {
	store   *store
	tag     Tag
	machine Machine
	prefix  string
	// changed holds the writes of the command being applied.
	changed map[string]disk.Change
}

// locate finds the keys in the store's present slot.
func (s *space) locate() { s.prefix = slotPrefix(s.store.Slot) + string(s.tag) + "/" }

func (s *space) Set(key string, value []byte) { s.changed[key] = disk.Change{Value: value} }
func (s *space) Delete(key string)            { s.changed[key] = disk.Change{Delete: true} }

func (s *space) Get(key string) ([]byte, bool) {
	if c, ok := s.changed[key]; ok {
		return c.Value, !c.Delete
	}
	return s.store.kv.Get(s.prefix + key)
}

func (s *space) Scan(prefix string, visit func(key string, value []byte) bool) {
	var fresh []string
	for key := range s.changed {
		if strings.HasPrefix(key, prefix) {
			fresh = append(fresh, key)
		}
	}
	slices.Sort(fresh)
	more := true
	offer := func(key string, value []byte) {
		c, changed := s.changed[key]
		if changed {
			value = c.Value
		}
		more = more && (c.Delete || visit(key, value))
	}
	s.store.kv.Scan(s.prefix+prefix, func(key string, value []byte) bool {
		key = key[len(s.prefix):]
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

// drain moves the command's writes to b.
func (s *space) drain(b *disk.Batch) {
	for _, key := range slices.Sorted(maps.Keys(s.changed)) {
		c := s.changed[key]
		c.Key = s.prefix + key
		b.Changes = append(b.Changes, c)
	}
	s.changed = map[string]disk.Change{}
}

// item is a key, less its slot, and its value.
type item struct {
	Key   []byte `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint,omitempty"`
}

func setItems(b *disk.Batch, slot uint32, items []item) {
	prefix := slotPrefix(slot)
	for _, it := range items {
		b.Set(prefix+string(it.Key), it.Value)
	}
}

// partBytes is roughly how much one step of a copy or a backup carries.
const partBytes = 1 << 20

// itemOverhead stands for the cost of an item or entry beyond its bytes.
const itemOverhead = 64

// dump reads all the machines' keys as they were when it began, a part at a
// time, while commands go on being applied.
type dump struct {
	kv     disk.KV
	prefix string
	// cursor is the first key not yet read, until scanned.
	cursor  string
	scanned bool
	// changed holds the keys that were written before the scan came to them,
	// and saved the first values of those that existed.
	changed map[string]bool
	saved   []item
}

func newDump(s *store) *dump {
	prefix := slotPrefix(s.Slot)
	return &dump{kv: s.kv, prefix: prefix, cursor: prefix, changed: map[string]bool{}}
}

// preserve must see every batch before it is written.
func (d *dump) preserve(b *disk.Batch) {
	for _, c := range b.Changes {
		if d.scanned || c.Key < d.cursor || d.changed[c.Key] {
			continue
		}
		d.changed[c.Key] = true
		if value, ok := d.kv.Get(c.Key); ok {
			d.saved = append(d.saved, d.item(c.Key, value))
		}
	}
}

func (d *dump) item(key string, value []byte) item {
	return item{Key: []byte(key[len(d.prefix):]), Value: bytes.Clone(value)}
}

func (d *dump) done() bool { return d.scanned && len(d.saved) == 0 }

func (d *dump) next() (items []item) {
	size := 0
	add := func(it item) {
		items = append(items, it)
		size += len(it.Key) + len(it.Value) + itemOverhead
	}
	for ; len(d.saved) > 0 && size < partBytes; d.saved = d.saved[1:] {
		add(d.saved[0])
	}
	if d.scanned {
		return items
	}
	d.scanned = true
	d.kv.ScanFrom(d.prefix, d.cursor, func(key string, value []byte) bool {
		if size >= partBytes {
			d.cursor, d.scanned = key, false
		} else if !d.changed[key] {
			add(d.item(key, value))
		}
		return d.scanned
	})
	return items
}

// sweepKeys is how many keys one step of a sweep deletes.
const sweepKeys = 4096

// sweep deletes, from start on, the slots that are neither in use nor being
// filled: replaced state, and copies that were broken off.
func (g *Group) sweep(start string) {
	var b disk.Batch
	next := ""
	g.kv.ScanFrom(statePrefix, start, func(key string, _ []byte) bool {
		prefix := key[:len(slotPrefix(0))]
		switch {
		case prefix == slotPrefix(g.store.Slot), g.fetch != nil && prefix == slotPrefix(g.fetch.slot):
			next = prefix[:len(prefix)-1] + string(rune('/'+1))
		case len(b.Changes) == sweepKeys:
			next = key
		default:
			b.Delete(key)
		}
		return next == ""
	})
	if len(b.Changes) > 0 {
		g.kv.Write(&b)
	}
	switch {
	case next == "":
	case len(b.Changes) == 0:
		g.sweep(next)
	default:
		g.kv.Sync(func() { g.sweep(next) })
	}
}
