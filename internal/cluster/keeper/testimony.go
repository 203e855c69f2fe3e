package keeper

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
)

// The keepers that an override gave up may return. So may empty disks under their names,
// which catch up with the survivors and then look the same. But a node hears of the
// override's doubt before it catches up, so each notes what it was at that moment.

const testimonyKey = "known/testimony"

// testimony is what a node was just before it first heard of a doubt.
type testimony struct {
	// Nonce is the doubt's.
	Nonce   uint64         `cbor:"1,keyasint"`
	Rosters []known.Roster `cbor:"2,keyasint,omitempty"`
	// Remembered is false if its disk was empty.
	Remembered bool `cbor:"3,keyasint,omitempty"`
	// Doubted is set if an earlier doubt was open. These rosters cannot answer for that one.
	Doubted bool `cbor:"4,keyasint,omitempty"`
}

// testify comes before the site's value takes in a doubt, and reports whether that is a new one.
func (k *Keeper) testify(doubt known.Doubt, batch *disk.Batch) bool {
	if !doubt.Open() || doubt.Nonce == k.site.Doubt.Nonce {
		return false
	}
	k.testimony = testimony{Nonce: doubt.Nonce, Rosters: k.site.Rosters, Remembered: k.trust != known.Empty && len(k.site.Rosters) > 0, Doubted: k.site.Doubt.Open()}
	batch.Set(testimonyKey, order.Encode(k.testimony))
	return true
}

// Returned reports whether every keeper from before the open doubt is in reach, and enough
// of them have had their disks throughout to hold every record between them.
func (k *Keeper) Returned() bool { return k.returned(func(lan.Peer) bool { return true }) }

// Gather calls done once those in reach have answered. If whole, they had Returned,
// and this node now holds all that they do.
func (k *Keeper) Gather(done func(whole bool)) {
	k.wait(&waiter{goal: nothing, everyone: true, patient: true, done: func() {
		done(k.returned(func(node lan.Peer) bool { _, ok := k.lastAnswers[node]; return ok }))
	}})
}

func (k *Keeper) returned(counts func(lan.Peer) bool) bool {
	if !k.site.Doubt.Open() || k.site.Doubt.WentBack {
		return false
	}
	var before known.Site
	remembered := map[lan.Peer]bool{}
	for _, p := range k.peers {
		if t := p.testimony; t.Nonce == k.site.Doubt.Nonce && counts(p.node) {
			if t.Doubted {
				return false
			}
			before, remembered[p.node] = before.Merge(known.Site{Rosters: t.Rosters}), t.Remembered
		}
	}
	return len(before.Rosters) > 0 && !slices.ContainsFunc(before.Rosters, func(roster known.Roster) bool {
		absent := slices.ContainsFunc(roster.Members(), func(node lan.Peer) bool { _, ok := remembered[node]; return !ok })
		// An empty disk counts as silent, so that any of the others may still be old copies.
		return absent || !roster.Count(func(node lan.Peer) (known.Answer, bool) { return known.Answer{Trust: known.Unsure}, remembered[node] }).Looked()
	})
}
