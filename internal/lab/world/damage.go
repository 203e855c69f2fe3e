package world

import "slices"

// What a flipped bit does depends on the real store that a volume stands for. These
// are the effects. The lab chooses among them.

// Keys lists a volume's records, without the process knowing.
func (d *Disk) Keys(volume string) (keys []string) {
	d.volume(volume).items.AscendGreaterOrEqual(item{}, func(it item) bool {
		keys = append(keys, it.key)
		return true
	})
	return keys
}

func (d *Disk) edit(volume, key string, change func(*item)) {
	items := d.volume(volume).items
	if it, ok := items.Get(item{key: key}); ok {
		change(&it)
		items.ReplaceOrInsert(it)
	}
}

// Flip changes a drawn bit of a record, whose reader must find that out.
func (d *Disk) Flip(volume, key string) {
	d.edit(volume, key, func(it *item) {
		bit := d.host.world.rand.IntN(8 * len(it.value))
		it.value = slices.Clone(it.value)
		it.value[bit/8] ^= 1 << (bit % 8)
	})
}

// Damage marks a record as one that fails its store's checksum, until it is written again.
func (d *Disk) Damage(volume, key string) { d.edit(volume, key, func(it *item) { it.damaged = true }) }

// Damaged reports whether any of a volume's records is marked.
func (d *Disk) Damaged(volume string) (found bool) {
	d.volume(volume).items.AscendGreaterOrEqual(item{}, func(it item) bool {
		found = it.damaged
		return !found
	})
	return found
}

// StopOnDamage makes the running process stop dead when it reads a marked record
// of its KV. found is then called outside it, and must Kill the host.
func (d *Disk) StopOnDamage(found func()) { d.onDamage = found }

func (k kv) read(it item) {
	if !it.damaged {
		return
	}
	k.reading.Lock()
	defer k.reading.Unlock()
	d := k.process.host.disk
	if k.name == StateVolume && d.onDamage != nil && !k.process.dead {
		k.process.dead = true
		d.host.world.After(0, d.onDamage)
	}
}

// Erase empties one volume. No process may have read it.
func (d *Disk) Erase(volume string) {
	v := d.volume(volume)
	v.items, v.lastSynced = newStore(volume), nil
}

// RememberWrites prepares ForgetLastWrites to take up to so many.
func (d *Disk) RememberWrites(batches int) { d.undoable = batches }

func (d *Disk) noteSynced(v *volume, batches int) {
	if d.undoable > 0 && v.name == StateVolume {
		v.lastSynced = append(v.lastSynced, v.unsynced[:batches]...)
		v.lastSynced = v.lastSynced[max(0, len(v.lastSynced)-d.undoable):]
	}
}

// ForgetLastWrites undoes the KV's last batches, although they were synced. The host must be down.
func (d *Disk) ForgetLastWrites(batches int) {
	v := d.volume(StateVolume)
	kept := max(0, len(v.lastSynced)-batches)
	for _, batch := range slices.Backward(v.lastSynced[kept:]) {
		v.undo(batch)
	}
	v.lastSynced = v.lastSynced[:kept]
}

// ForgetBlob deletes one. The host must be down.
func (d *Disk) ForgetBlob(key string) { d.volume(BlobVolume).items.Delete(item{key: key}) }

// ForgetDeletion brings the last deleted blob back, whole or not. The host must be down.
func (d *Disk) ForgetDeletion(whole bool) {
	v := d.volume(BlobVolume)
	if _, rewritten := v.items.Get(v.lastDeleted); v.lastDeleted.key != "" && !rewritten {
		v.lastDeleted.damaged = v.lastDeleted.damaged || !whole
		v.items.ReplaceOrInsert(v.lastDeleted)
	}
}
