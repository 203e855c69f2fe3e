package flood

import (
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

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
	if charter, err := wire.Decode[message.Charter](fresh.Body); err == nil && charter.Version <= own.Version && charter.PlanAsOf() >= own.PlanAsOf() {
		fresh.Slot.Key = planKey
	}
}

func (f *Flood) charterIsNews(fresh *Notice) bool {
	charter, err := wire.Decode[message.Charter](fresh.Body)
	switch {
	case err != nil || charter.Ground().Node != f.fleet.Ground.Node:
		return false
	case fresh.Slot.Key == planKey:
		return charter.PlanAsOf() > f.planAsOf
	}
	return charter.Version > f.fleet.Charter.Version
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
		kept = &Notice{Notice: replaced.Notice, Signed: replaced.Signed, kept: replaced.kept}
		kept.Slot, slots[aside] = aside, kept
		f.saveNotice(kept)
	}
}
