package replica

import (
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// Retire keeps this replica from storing entries and voting in an epoch, and in those before it. Its peers
// can still read it and copy from it when they start. A later call replaces this one, and epoch 0 ends it.
func (g *Group) Retire(epoch uint64) {
	if epoch == g.retiredIn {
		return
	}
	g.retiredIn = epoch
	if g.retired() {
		g.stopRaft()
	}
	g.wake()
}

func (g *Group) retired() bool {
	return g.retiredIn != 0 && g.store.Identity.Lineage.Epoch <= g.retiredIn
}

// Forget makes a stopped replica's KV count as an empty disk, unless it holds a backup that waits for a Reform.
func Forget(kv disk.KV) {
	stored := storedMeta(kv)
	if stored.Identity.Members == 0 {
		return
	}
	var b disk.Batch
	kv.Scan(logPrefix, func(key string, _ []byte) bool {
		b.Delete(key)
		return true
	})
	empty := emptyMeta()
	empty.Slot = stored.Slot + 1 // Start sweeps the old one
	b.Set(MetaKey, wire.Encode(empty))
	kv.Write(&b)
}

// HasLog reports whether a KV holds a backup, or the log of a group that has run.
func HasLog(kv disk.Reader) bool { return storedMeta(kv).Term > origin.Term }

func storedMeta(kv disk.Reader) meta {
	data, _ := kv.Get(MetaKey)
	stored, _ := wire.Decode[meta](data) // New refuses one that is unreadable
	return stored
}
