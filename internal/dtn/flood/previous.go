package flood

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Release 2.0 takes the whole charter, in one notice for everyone. It goes only where such a site is.

// whole is what a flood knows of the signed charters that it has.
type whole struct {
	// planAsOf is their highest PlanAsOf.
	planAsOf uint64
}

func (f *Flood) wholeSlot() message.Slot {
	return message.Slot{Kind: message.KindCharter, From: f.fleet.Ground.Node, To: message.Everyone}
}

func versionOf(charter []byte) (uint64, error) {
	head, err := wire.Decode[struct {
		Version uint64 `cbor:"1,keyasint"`
	}](charter)
	return head.Version, err
}

// wholeVersion is 1, that of an installation, if no charter is held.
func (f *Flood) wholeVersion() uint64 {
	if held := f.held(f.wholeSlot()); held != nil {
		return held.edition.Version
	}
	return 1
}

// PostWhole signs a charter that this node has adopted, unless it holds a later one. That outlives its leadership.
func (f *Flood) PostWhole(charter message.Charter) {
	if !f.active || charter.Version <= f.wholeVersion() {
		return
	}
	f.outbox.stamp.Count++
	held := &Notice{Notice: message.Notice{Slot: f.wholeSlot(), Stamp: f.outbox.stamp, Body: wire.Encode(charter)}, edition: message.Edition{Version: charter.Version}}
	held.Signed = message.Sign(held.Notice, f.config.Trust)
	if len(held.Signed) > message.MaxNotice {
		f.loop.Log().Error("the whole charter cannot be sent to the sites that run release 2.0", "error", message.ErrTooLarge)
		return
	}
	f.saveNotice(held)
	f.keep(held)
	f.config.Share(held)
}

// OfferWhole is for when a site has turned out to need it.
func (f *Flood) OfferWhole() {
	for _, held := range f.addressedTo(message.Everyone) {
		for _, peer := range f.fleet.Neighbours {
			if !f.Queued(held, peer) {
				f.Offer(held, peer)
			}
		}
	}
}

// AskForWhole is for a ground that was restored to its installation, and so has no charter to send. Showing
// a neighbour that one has it return its own. No site takes up version 1, so the plan is left out.
func (f *Flood) AskForWhole(peer *fleet.Site) {
	charter := f.fleet.Charter
	if !f.active || f.fleet.Self != f.fleet.Ground || charter.Version > 1 || peer.SeenCharter <= 1 || !peer.Unsliced() {
		return
	}
	charter.Plan = nil
	held := &Notice{Notice: message.Notice{Slot: f.wholeSlot()}}
	held.Signed = f.SignOnce(held.Slot, wire.Encode(charter))
	f.queue(peer).back = held
	f.config.Links.Wake(peer.Node)
}

// returnCharter gives a ground that was restored in place the charter that it has forgotten.
func (f *Flood) returnCharter(stale *Notice, via *fleet.Site) {
	if held := f.held(f.wholeSlot()); f.active && via == f.fleet.Ground && stale.Slot == f.wholeSlot() && stale.edition.Version < f.wholeVersion() {
		f.queue(via).back = held
		f.config.Links.Wake(via.Node)
	}
}

func (f *Flood) keepWhole(held, replaced *Notice) {
	f.keepNewestPlan(held, replaced)
	if f.fleet.Self.Role == message.Cluster && len(held.Signed) >= largeNotice {
		// Relays nearly always have a better way to get it than a cluster's uplink.
		held.Priority = new(message.Bulk)
	}
}

// A restored ground's charter may have an older plan than the one that it replaces.
// The replaced one is then kept and passed on too, in a slot of its own, so that the
// ground and every other site get that plan under the ground's signature.

// planKey names that slot. It is this node's own, and no part of what was signed.
const planKey = "plan"

// fileCharter moves a charter to that slot, if it is old news but for its plan.
func (f *Flood) fileCharter(fresh *Notice) {
	own := f.fleet.Charter
	if fresh.Slot.Kind != message.KindCharter || !own.InheritsPlan() {
		return
	}
	if charter, err := wire.Decode[message.Charter](fresh.Body); err == nil && charter.Version <= own.Version && charter.PlanAsOf() >= own.PlanAsOf() && !f.awaits(charter) {
		fresh.Slot.Key = planKey
	}
}

// awaits reports whether a charter is the signed form of the one that this node has adopted.
func (f *Flood) awaits(charter message.Charter) bool {
	return charter.Version == f.fleet.Charter.Version && charter.Version > f.wholeVersion()
}

func (f *Flood) charterIsNews(fresh *Notice) bool {
	charter, err := wire.Decode[message.Charter](fresh.Body)
	switch {
	case err != nil || charter.Ground().Node != f.fleet.Ground.Node:
		return false
	case fresh.Slot.Key == planKey:
		return charter.PlanAsOf() > f.planAsOf
	}
	// A slice, or the ledger, may have brought this version already, and others still need the whole.
	return charter.Version > f.wholeVersion() && (charter.Version >= f.fleet.Charter.Version || f.fleet.Self.TakesSlices())
}

// keepNewestPlan is told that a charter has taken the slot of replaced, which may be nil.
func (f *Flood) keepNewestPlan(fresh, replaced *Notice) {
	charter, _ := wire.Decode[message.Charter](fresh.Body) // charterIsNews has read it
	slots, aside := f.route(fresh.Slot).slots, fresh.Slot
	aside.Key = planKey
	newest := charter.PlanAsOf() >= f.planAsOf
	f.planAsOf = max(f.planAsOf, charter.PlanAsOf())
	switch kept := slots[aside]; {
	case kept == fresh:
	case newest && kept != nil:
		var batch disk.Batch
		batch.Delete(noticeKey(aside))
		f.config.KV.Write(&batch)
		kept.gone = true
		delete(slots, aside)
	case !newest && kept == nil && replaced != nil:
		kept = &Notice{Notice: replaced.Notice, Signed: replaced.Signed, edition: replaced.edition, kept: replaced.kept}
		kept.Slot, slots[aside] = aside, kept
		f.saveNotice(kept)
		for _, peer := range f.fleet.Neighbours {
			f.Offer(kept, peer)
		}
	}
}
