package flood

import (
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// A copy of a site, booted by mistake, may sign with higher stamps than the site
// itself. Others would then take all that the site says for old news, for good.
// So a node that is given a lower stamp sends back the highest notice that it has from
// that sender, and a site that meets its own signature above its stamp moves past it.

const liftKey = "custody/lift"

// compare looks at a verified notice beside the highest from its sender. Within
// one term a lower stamp is usual, unless the sender itself brings old news.
func (f *Flood) compare(held *Notice, via *fleet.Site, news bool) {
	r := f.route(held.Slot)
	from, _ := f.sender(held.Slot)
	switch {
	case held.Slot.Kind == message.KindCharter, from.Role == message.Relay:
		// Their order does not rest on stamps.
	case r.highest == nil || held.Stamp.Compare(r.highest.Stamp) >= 0:
		r.highest = held
	case via == nil, !f.active:
	case r.highest.Stamp.Epoch != held.Stamp.Epoch && (from.Role != message.Cluster || held.Stamp.Epoch == 0):
		// Only an operator gives the ground an epoch, and an epoch request has the lowest stamp on purpose.
	case r.highest.Stamp.Epoch > held.Stamp.Epoch, r.highest.Stamp.Term > held.Stamp.Term, via.Node == held.Slot.From && !news:
		f.queue(via).back = r.highest
		f.config.Links.Wake(via.Node)
	}
}

// overtaken is told of a stamp that this site has verified its own signature on. If
// that is above its own, all that is posted is signed again above it. Receivers act
// on epochs, so a higher one is left for the site's group to pass.
func (f *Flood) overtaken(heard message.Stamp) {
	switch own := f.outbox.stamp; {
	case !f.active, heard.Compare(own) <= 0:
	case heard.Epoch > own.Epoch:
		if f.onEpoch != nil {
			f.onEpoch(heard.Epoch)
		}
	default:
		f.loop.Log().Warn("a copy of this site has spoken in its name; saying everything again", "term", own.Term, "heard", heard.Term)
		f.SetLift(f.lift + heard.Term - own.Term + 1)
		f.config.Lifted()
	}
}

// OnHigherEpoch registers the callback for an epoch above its own that this site has signed in.
func (f *Flood) OnHigherEpoch(heard func(epoch uint64)) { f.onEpoch = heard }

// Lift is what the site adds to its group's term in stamps. It is stored, and
// shared among the replicas, so that the next leader stays above the copy too.
func (f *Flood) Lift() uint64 { return f.lift }

// SetLift takes up a lift, unless this replica has a higher one.
func (f *Flood) SetLift(lift uint64) {
	if lift <= f.lift {
		return
	}
	f.outbox.stamp.Term += lift - f.lift
	f.lift, f.outbox.activated = lift, f.loop.Elapsed()
	var batch disk.Batch
	batch.Set(liftKey, wire.Encode(lift))
	f.config.KV.Write(&batch)
	f.signAgain()
}

func (f *Flood) loadLift() {
	if stored, ok := f.config.KV.Get(liftKey); ok {
		// An unreadable lift is learned again, as it was the first time.
		f.lift, _ = wire.Decode[uint64](stored)
	}
}
