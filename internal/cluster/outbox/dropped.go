package outbox

import (
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A controller keeps the label of the last crate of each box that it has deleted on the ground's receipt.
// A backup ends at some moment, so a ground that has lost any deleted crate has lost that one.

const droppedPrefix = "outbox/dropped/"

func (d *Dock) noteDropped(label message.Crate) {
	key := droppedPrefix + label.Box.String()
	stored, _ := d.config.KV.Get(key)
	last, _ := wire.Decode[message.Crate](stored) // it is zero if there is none
	if d.home.numbers[label.Release.Short()] > d.home.numbers[last.Release.Short()] {
		d.config.KV.Write(&disk.Batch{Changes: []disk.Change{{Key: key, Value: wire.Encode(label)}}})
		d.config.KV.Sync(func() {})
	}
}

func (d *Dock) lastDropped() (labels []message.Crate) {
	d.config.KV.Scan(droppedPrefix, func(_ string, value []byte) bool {
		if label, err := wire.Decode[message.Crate](value); err == nil {
			labels = append(labels, label)
		}
		return true
	})
	return labels
}

func (d *Dock) forgetDropped(label message.Crate) {
	key := droppedPrefix + label.Box.String()
	if stored, _ := d.config.KV.Get(key); string(stored) == string(wire.Encode(label)) {
		d.config.KV.Write(&disk.Batch{Changes: []disk.Change{{Key: key, Delete: true}}})
	}
}
