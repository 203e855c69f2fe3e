package replica

import (
	"bytes"

	"lodestar/internal/platform/disk"
)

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

// next stops at the item that fills a part, so only the last can be large.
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
