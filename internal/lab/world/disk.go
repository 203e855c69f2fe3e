package world

import (
	"errors"
	"slices"
	"time"

	"lodestar/internal/disk"
)

const (
	stateVolume = "state"
	blobVolume  = "blobs"
)

// ErrFull is what Blobs.Put returns on a full disk.
var ErrFull = errors.New("no space left on device")

// Disk is a host's storage.
type Disk struct {
	host    *Host
	volumes []*volume
	full    bool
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

// Restore kills the process, if there is one, and puts an old copy back.
func (d *Disk) Restore(s Snapshot) {
	d.host.Kill()
	for _, v := range d.volumes {
		v.items = newStore(v.name)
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
	d.volume(stateVolume).items = newStore(stateVolume)
	if running {
		d.host.Start()
	}
}

// DamageBlobs damages up to n drawn blobs. Keys lists them until they are read.
func (d *Disk) DamageBlobs(n int) {
	v := d.volume(blobVolume)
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
func (d *Disk) Blob(key string) ([]byte, bool) { return d.volume(blobVolume).Get(key) }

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

func (d *Disk) crash() {
	random := d.host.world.rand
	for _, v := range d.volumes {
		// Losing everything unsynced is the likeliest way to expose a missing Sync.
		keep := 0
		if random.IntN(2) == 0 {
			keep = random.IntN(len(v.unsynced) + 1)
		}
		for _, batch := range slices.Backward(v.unsynced[keep:]) {
			v.undo(batch)
		}
		if v.name == blobVolume { // files reach the disk in any order
			for _, batch := range v.unsynced[:keep] {
				if random.IntN(4) == 0 && !batch[0].existed {
					v.undo(batch)
				}
			}
		}
		v.unsynced, v.waiting, v.syncing = nil, nil, false
	}
}

// kv is a process's handle on a volume.
type kv struct {
	process *Process
	*volume
}

func (k kv) Write(b *disk.Batch) {
	if !k.process.dead && len(b.Changes) > 0 {
		k.apply(b.Changes)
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
	stalled := k.process.host.disk.full && k.name != blobVolume
	if k.syncing || len(k.waiting) == 0 || stalled {
		return
	}
	batches, waiting := len(k.unsynced), k.waiting
	k.syncing, k.waiting = true, nil
	k.process.After(k.process.host.world.between(time.Millisecond, 8*time.Millisecond), func() {
		k.unsynced = slices.Delete(k.unsynced, 0, batches)
		for _, done := range waiting {
			if !k.process.dead {
				done()
			}
		}
		if !k.process.dead {
			k.syncing = false
			k.flush()
		}
	})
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
	if _, ok := b.kv.Get(key); ok {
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
