package replica

import (
	"maps"
	"slices"
	"strings"

	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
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
	s.ScanFrom(prefix, "", visit)
}

func (s *space) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	var fresh []string
	for key := range s.changed {
		if strings.HasPrefix(key, prefix) && key >= start {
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
	s.store.kv.ScanFrom(s.prefix+prefix, s.prefix+start, func(key string, value []byte) bool {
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

// Peek reads one of a machine's keys from a KV whose group has not started. ok
// is false if the KV is no replica's.
func Peek(kv disk.Reader, tag Tag, key string) (value []byte, ok bool) {
	data, ok := kv.Get(MetaKey)
	stored, _ := wire.Decode[meta](data) // New refuses one that is unreadable
	value, _ = kv.Get(slotPrefix(stored.Slot) + string(tag) + "/" + key)
	return value, ok
}
