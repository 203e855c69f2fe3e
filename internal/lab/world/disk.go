package world

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestar/internal/platform/disk"
)

// The volumes behind a process's KV and Blobs.
const (
	StateVolume = "state"
	BlobVolume  = "blobs"
)

// ReservedVolume has room set aside, so it is synced on a full disk too.
const ReservedVolume = "known"

// ErrFull is what Blobs.Put returns on a full disk.
var ErrFull error = &fs.PathError{Op: "write", Path: "disk", Err: errors.New("no space left on device")}

// Disk is a host's storage.
type Disk struct {
	host    *Host
	volumes []*volume
	full    bool
	slow    time.Duration
	// undoable is how many synced batches ForgetLastWrites can take.
	undoable int
	// onDamage is told when this process reads a damaged record.
	onDamage func()
}

// Snapshot is a copy of a disk. It can be restored often.
type Snapshot struct {
	stores map[string]store
}

func newDisk(h *Host) *Disk { return &Disk{host: h} }

func (d *Disk) volume(name string) *volume {
	for _, v := range d.volumes {
		if v.name == name {
			return v
		}
	}
	v := &volume{name: name, items: newStore(name)}
	d.volumes = append(d.volumes, v)
	return v
}

// Snapshot copies the disk as it is now.
func (d *Disk) Snapshot() Snapshot {
	s := Snapshot{stores: map[string]store{}}
	for _, v := range d.volumes {
		s.stores[v.name] = v.items.clone()
	}
	return s
}

// Equal reports whether two copies hold the same keys and values.
func (s Snapshot) Equal(other Snapshot) bool {
	list := func(stored store) (items []item) {
		stored.AscendGreaterOrEqual(item{}, func(it item) bool {
			items = append(items, it)
			return true
		})
		return items
	}
	return maps.EqualFunc(s.stores, other.stores, func(a, b store) bool {
		return slices.EqualFunc(list(a), list(b), func(x, y item) bool { return x.key == y.key && slices.Equal(x.value, y.value) })
	})
}

// Restore kills the process, if there is one, and puts an old copy back.
func (d *Disk) Restore(s Snapshot) {
	d.host.Kill()
	for _, name := range slices.Sorted(maps.Keys(s.stores)) {
		d.volume(name) // another host's disk may not have it yet
	}
	for _, v := range d.volumes {
		v.items, v.lastSynced, v.lastDeleted = newStore(v.name), nil, item{}
		if old := s.stores[v.name]; old != nil {
			v.items = old.clone()
		}
	}
}

// Wipe kills the process, if there is one, and empties the disk.
func (d *Disk) Wipe() { d.Restore(Snapshot{}) }

// DamageKV does what a real node does on finding its KV damaged: it starts
// again with an empty one. Blobs and other volumes stay.
func (d *Disk) DamageKV() {
	running := d.host.process != nil
	d.host.Kill()
	d.Erase(StateVolume)
	if running {
		d.host.Start()
	}
}

// DamageBlobs damages up to n drawn blobs. Keys lists them until they are read.
func (d *Disk) DamageBlobs(n int) {
	v := d.volume(BlobVolume)
	var all []item
	v.items.AscendGreaterOrEqual(item{}, func(it item) bool {
		all = append(all, it)
		return true
	})
	for _, i := range d.host.world.rand.Perm(len(all))[:min(n, len(all))] {
		all[i].damaged = true
		v.items.ReplaceOrInsert(all[i])
	}
}

// Blob returns a stored blob, even a damaged one, without the process knowing.
func (d *Disk) Blob(key string) ([]byte, bool) {
	it, ok := d.volume(BlobVolume).items.Get(item{key: key})
	return it.value, ok
}

// Full reports whether the disk has no free space.
func (d *Disk) Full() bool { return d.full }

// SetFull fills or frees the disk. While it is full, Blobs.Put fails and
// KV.Sync waits.
func (d *Disk) SetFull(full bool) {
	d.full = full
	if p := d.host.process; p != nil && !full {
		for _, v := range d.volumes {
			kv{p, v}.flush()
		}
	}
}

// SetSyncTime adds to the time that each sync takes. With zero, those under way end too.
func (d *Disk) SetSyncTime(each time.Duration) {
	d.slow = each
	for _, v := range d.volumes {
		if each == 0 && v.syncing != nil {
			v.syncing()
		}
	}
}

func (d *Disk) crash() {
	random := d.host.world.rand
	d.onDamage = nil
	for _, v := range d.volumes {
		// Losing everything unsynced is the likeliest way to expose a missing Sync.
		keep := 0
		if random.IntN(2) == 0 {
			keep = random.IntN(len(v.unsynced) + 1)
		}
		for _, batch := range slices.Backward(v.unsynced[keep:]) {
			v.undo(batch)
		}
		if v.name == BlobVolume { // files reach the disk in any order
			for _, batch := range v.unsynced[:keep] {
				if random.IntN(4) == 0 && !batch[0].existed {
					v.undo(batch)
				}
			}
		}
		d.noteSynced(v, keep)
		v.unsynced, v.waiting, v.syncing = nil, nil, nil
	}
}

// kv is a process's handle on a volume.
type kv struct {
	process *Process
	*volume
}

func (k kv) Get(key string) ([]byte, bool) {
	it, ok := k.items.Get(item{key: key})
	k.read(it)
	return it.value, ok
}

func (k kv) Scan(prefix string, visit func(key string, value []byte) bool) {
	k.ScanFrom(prefix, prefix, visit)
}

func (k kv) ScanFrom(prefix, start string, visit func(key string, value []byte) bool) {
	defer k.beginScan()()
	k.items.AscendGreaterOrEqual(item{key: max(prefix, start)}, func(it item) bool {
		if !strings.HasPrefix(it.key, prefix) {
			return false
		}
		k.read(it)
		return visit(it.key, it.value)
	})
}

func (k kv) Freeze() disk.Frozen {
	return frozen{kv{k.process, &volume{name: k.name, items: k.items.clone()}}}
}

type frozen struct{ disk.Reader }

func (frozen) Release() {}

func (k kv) Write(b *disk.Batch) {
	if !k.process.dead && len(b.Changes) > 0 {
		k.apply(b.Changes, &k.process.host.world.written)
		k.process.host.did(Write)
	}
}

func (k kv) Sync(done func()) {
	if !k.process.dead {
		k.waiting = append(k.waiting, done)
		k.flush()
	}
}

// flush starts one fsync for everyone waiting, unless one is under way.
func (k kv) flush() {
	stalled := k.process.host.disk.full && k.name != BlobVolume && k.name != ReservedVolume
	if k.syncing != nil || len(k.waiting) == 0 || stalled {
		return
	}
	waiting := k.waiting
	k.covered = len(k.unsynced)
	finish := func() {
		k.process.host.disk.noteSynced(k.volume, k.covered)
		k.unsynced = slices.Delete(k.unsynced, 0, k.covered)
		k.syncing = func() {}
		for _, done := range waiting {
			if !k.process.dead {
				done()
			}
		}
		if !k.process.dead {
			k.syncing = nil
			k.flush()
		}
	}
	timer := k.process.After(k.process.host.disk.slow+k.process.host.world.between(time.Millisecond, 8*time.Millisecond), finish)
	k.waiting, k.syncing = nil, func() {
		timer.Stop()
		timer = k.process.After(0, finish)
	}
}

// blobs is disk.Blobs on a volume. The world has one goroutine, so it is as
// safe for concurrent use as it needs to be.
type blobs struct {
	kv kv
}

func (b blobs) Put(key string, data []byte) error {
	if b.kv.process.host.disk.full {
		return ErrFull
	}
	b.kv.Write(&disk.Batch{Changes: []disk.Change{{Key: key, Value: slices.Clone(data)}}})
	return nil
}

func (b blobs) Get(key string) ([]byte, bool) {
	it, ok := b.kv.items.Get(item{key: key})
	if it.damaged {
		b.Delete(key)
		return nil, false
	}
	return it.value, ok
}

func (b blobs) Delete(key string) {
	if it, ok := b.kv.items.Get(item{key: key}); ok {
		b.kv.lastDeleted = it
		b.kv.Write(&disk.Batch{Changes: []disk.Change{{Key: key, Delete: true}}})
	}
}

func (b blobs) Keys(visit func(key string)) {
	b.kv.Scan("", func(key string, _ []byte) bool {
		visit(key)
		return true
	})
}

func (b blobs) Sync(done func(error)) { b.kv.Sync(func() { done(nil) }) }
