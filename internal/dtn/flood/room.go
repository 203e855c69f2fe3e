package flood

import (
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
)

// Intents, logs and the like pile up on a relay while their addressee is away, and could fill the disk that
// another cluster's pieces need. Past pieces.NoticeSpace the relay holds them only in memory. That loses
// nothing: a neighbour offers them again when it sees that the relay has restarted.

// passing is the disk that a relay's stored notices take, but for the few that each site always has.
type passing struct {
	sizes map[message.Slot]int64
	total int64
}

func (f *Flood) piles(slot message.Slot) bool {
	return f.fleet.Self.Role == message.Relay && slot.To != f.fleet.Self.Node && !slot.Kind.Standing()
}

// countStored follows a change of what the disk has in a slot.
func (f *Flood) countStored(slot message.Slot, size int) {
	if !f.piles(slot) {
		return
	}
	f.passing.total += int64(size) - f.passing.sizes[slot]
	f.passing.sizes[slot] = int64(size)
	if size == 0 {
		delete(f.passing.sizes, slot)
	}
}

// hasRoomFor leaves half of the space to notices that are small or urgent.
func (f *Flood) hasRoomFor(held *Notice) bool {
	space := pieces.NoticeSpace(f.fleet.Self.Storage)
	if held.Priority != nil && *held.Priority != message.Urgent {
		space /= 2
	}
	return !f.piles(held.Slot) || f.passing.total-f.passing.sizes[held.Slot]+int64(len(held.Signed)) <= space
}

func (f *Flood) saveNotice(held *Notice) {
	var batch disk.Batch
	if f.hasRoomFor(held) {
		batch.Set(noticeKey(held.Slot), held.Signed)
		f.countStored(held.Slot, len(held.Signed))
	} else {
		f.unsave(held.Slot, &batch)
	}
	if len(batch.Changes) > 0 {
		f.config.KV.Write(&batch)
	}
}

func (f *Flood) unsave(slot message.Slot, batch *disk.Batch) {
	if !f.piles(slot) || f.passing.sizes[slot] > 0 {
		batch.Delete(noticeKey(slot))
		f.countStored(slot, 0)
	}
}
