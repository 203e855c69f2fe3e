package replica

import (
	"lodestar/internal/platform/disk"
)

// space is one machine's keys. It is both its Tx and its lasting Reader.
type space struct {
	// Overlay holds the writes of the command being applied.
	disk.Overlay
	store   *store
	tag     Tag
	machine Machine
	prefix  string
}

// locate finds the keys in the store's present slot.
func (s *space) locate() {
	s.prefix = slotPrefix(s.store.Slot) + string(s.tag) + "/"
	s.Base = under{s.store.kv, s.prefix}
}

// drain moves the command's writes to b.
func (s *space) drain(b *disk.Batch) {
	for _, c := range s.Drain() {
		c.Key = s.prefix + c.Key
		b.Changes = append(b.Changes, c)
	}
}

// under reads the keys that have a prefix, without it.
type under struct {
	kv     disk.Reader
	prefix string
}

func (u under) Get(key string) ([]byte, bool) { return u.kv.Get(u.prefix + key) }

func (u under) Scan(prefix string, visit func(key string, value []byte) bool) {
	u.ScanFrom(prefix, "", visit)
}

func (u under) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	u.kv.ScanFrom(u.prefix+prefix, u.prefix+start, func(key string, value []byte) bool { return visit(key[len(u.prefix):], value) })
}

// Freeze gives a machine's key space as it is between two commands. The KV must be a disk.Freezer.
func (g *Group) Freeze(tag Tag) disk.Frozen {
	whole := g.kv.(disk.Freezer).Freeze()
	return frozenSpace{under{whole, g.space(tag).prefix}, whole.Release}
}

type frozenSpace struct {
	under
	release func()
}

func (f frozenSpace) Release() { f.release() }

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
	_, ok = kv.Get(MetaKey)
	value, _ = kv.Get(slotPrefix(storedMeta(kv).Slot) + string(tag) + "/" + key)
	return value, ok
}
