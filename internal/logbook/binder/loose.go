package binder

import (
	"fmt"

	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// A machine sends its events again if the leader dies before they are on a page. Nobody would
// do so for a node's own, which may wait an hour for theirs. So until then, each is also on
// this node's disk, for its next process, and with the other controllers, in case it has none.

const loosePrefix = "binder/loose/"

func looseKey(e logbook.Event) string {
	return fmt.Sprintf("%s%x/%08x", loosePrefix, e.Epoch, e.Number)
}

// addOwn takes an event from this node's pen.
func (b *Binder) addOwn(event logbook.Event) {
	b.keepLoose(event)
	b.shelf.Entrust(event)
}

func (b *Binder) keepLoose(events ...logbook.Event) {
	var batch disk.Batch
	for _, event := range events {
		b.addEvent(event)
		if len(b.loose) < mostWaiting {
			b.loose = append(b.loose, event)
			batch.Set(looseKey(event), wire.Encode(event))
		}
	}
	b.config.KV.Write(&batch)
	b.config.KV.Sync(func() {})
}

// inherit takes the events of a process that may have died. They are bound soon, since
// a leader that lacks them would call their time complete. The ground drops repeats.
func (b *Binder) inherit(events []logbook.Event) {
	if len(events) > 0 {
		b.keepLoose(events...)
		b.eventsDue.Within(eventDelay)
	}
}

// recallLoose inherits from this node's last process.
func (b *Binder) recallLoose() {
	var events []logbook.Event
	b.config.KV.Scan(loosePrefix, func(_ string, data []byte) bool {
		if event, err := wire.Decode[logbook.Event](data); err == nil {
			events = append(events, event)
		}
		return true
	})
	b.inherit(events)
}

// dropLoose follows the writing of their pages, so a crash leaves one or the other.
func (b *Binder) dropLoose() {
	var batch disk.Batch
	for _, event := range b.loose {
		batch.Delete(looseKey(event))
	}
	b.loose = nil
	if len(batch.Changes) > 0 {
		b.config.KV.Write(&batch)
	}
}
