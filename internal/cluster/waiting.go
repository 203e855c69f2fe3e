package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// Every change rewrites an app's record, so only its first few waiting intents are
// in it. The others have keys of their own, and cross the log once. Release 1.0
// sees only the few, and the ground sends it the rest again.

const waitingPrefix = "waiting/"

func waitingKey(app string, generation uint64) string {
	return waitingPrefix + app + "/" + keyOf(generation)
}

// store writes a packed record, and makes it the app's.
func (c *Controller) store(tx replica.Tx, a *tracked, next *app.Record) {
	for _, intent := range a.Record.Waiting[a.Record.Inline:] {
		if !slices.Contains(next.Apart, intent.Generation) {
			tx.Delete(waitingKey(a.Name, intent.Generation))
		}
	}
	for _, intent := range next.Added {
		tx.Set(waitingKey(a.Name, intent.Generation), order.Encode(intent))
	}
	unchanged := slices.DeleteFunc(slices.Clone(a.Record.Waiting[a.Record.Inline:]), func(w message.Intent) bool {
		return slices.ContainsFunc(next.Added, func(added message.Intent) bool { return added.Generation == w.Generation })
	})
	next.Added = nil
	tx.Set(c.sealer.keyOf(a.Name), order.Encode(next))
	c.gather(tx, next, unchanged)
	a.Record = next
}

// gather puts the intents that are stored apart back into a record, and reads only
// those that are not at hand. One that an older controller has dropped is left out.
func (c *Controller) gather(state disk.Reader, r *app.Record, atHand []message.Intent) {
	r.Inline = len(r.Waiting)
	for _, generation := range r.Apart {
		if at, ok := slices.BinarySearchFunc(atHand, generation, app.ByGeneration); ok {
			r.Waiting = append(r.Waiting, atHand[at])
		} else if data, ok := state.Get(waitingKey(r.App, generation)); ok {
			r.Waiting = append(r.Waiting, readOwn[message.Intent](c, data))
		}
	}
	r.Apart = nil
}
