package cluster

import (
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// Every change rewrites an app's record, so only its first few waiting intents are
// in it. The others have keys of their own, and cross the log once. Release 7496711
// sees only the few, and the ground sends it the rest again.

const (
	inRecord      = 8
	waitingPrefix = "waiting/"
)

func waitingKey(app string, generation uint64) string {
	return waitingPrefix + app + "/" + keyOf(generation)
}

// packed is the record as a command, which follows the previous record.
func (r *record) packed(previous *record) *record {
	packed := *r
	packed.Waiting = slices.Clip(r.Waiting[:min(inRecord, len(r.Waiting))])
	stored := previous.Waiting[previous.inline:]
	for _, intent := range r.Waiting[len(packed.Waiting):] {
		packed.Apart = append(packed.Apart, intent.Generation)
		if at, ok := slices.BinarySearchFunc(stored, intent.Generation, byGeneration); !ok || stored[at].Revision != intent.Revision || slices.Contains(r.replaced, intent.Generation) {
			packed.Added = append(packed.Added, intent)
		}
	}
	return &packed
}

// store writes a packed record, and makes it the app's.
func (c *Controller) store(tx replica.Tx, a *app, next *record) {
	for _, intent := range a.record.Waiting[a.record.inline:] {
		if !slices.Contains(next.Apart, intent.Generation) {
			tx.Delete(waitingKey(a.name, intent.Generation))
		}
	}
	for _, intent := range next.Added {
		tx.Set(waitingKey(a.name, intent.Generation), order.Encode(intent))
	}
	unchanged := slices.DeleteFunc(slices.Clone(a.record.Waiting[a.record.inline:]), func(w message.Intent) bool {
		return slices.ContainsFunc(next.Added, func(added message.Intent) bool { return added.Generation == w.Generation })
	})
	next.Added = nil
	tx.Set(appPrefix+a.name, order.Encode(next))
	c.gather(tx, next, unchanged)
	a.record = next
}

// gather puts the intents that are stored apart back into a record, and reads only
// those that are not at hand. One that an older controller has dropped is left out.
func (c *Controller) gather(state disk.Reader, r *record, atHand []message.Intent) {
	r.inline = len(r.Waiting)
	for _, generation := range r.Apart {
		if at, ok := slices.BinarySearchFunc(atHand, generation, byGeneration); ok {
			r.Waiting = append(r.Waiting, atHand[at])
		} else if data, ok := state.Get(waitingKey(r.App, generation)); ok {
			r.Waiting = append(r.Waiting, readOwn[message.Intent](c, data))
		}
	}
	r.Apart = nil
}
