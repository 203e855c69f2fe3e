package ground

import (
	"maps"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// mostRecalledParts bounds those that are on offer to all sites together, since a notice is in memory.
const mostRecalledParts = 2048

// recalls sends sites back the crates that they have lost. It is that of one term as the leader. See message.Recall.
type recalls struct {
	g     *Ground
	sites map[contact.Node]*siteRecall
	// building is nil unless a patch is being made. They are made one at a time.
	building depot.Job
	// offered counts the parts in all sites' slots.
	offered int
	// retry serves the sites that wait for their turn, or for a patch that could not be made.
	retry *loop.Alarm
}

// siteRecall is one site's.
type siteRecall struct {
	cluster string
	bill    message.Waybill
	// patch is the crate's that is being sent, and stored its whole id. That is zero while it has yet to be made.
	patch  message.CratePatch
	stored digest.Sum
	// slots has what each one offers, if it has a part.
	slots map[int]offeredPart
	waits bool
}

type offeredPart struct {
	patch digest.Short
	index int
	round uint32
}

func newRecalls(g *Ground) *recalls {
	r := &recalls{g: g, sites: map[contact.Node]*siteRecall{}}
	r.retry = loop.NewAlarm(g.loop, func() {
		for _, node := range slices.Sorted(maps.Keys(r.sites)) {
			if r.sites[node].waits {
				r.serve(node)
			}
		}
	})
	return r
}

// forget ends a term.
func (r *recalls) forget() {
	r.sites, r.offered = map[contact.Node]*siteRecall{}, 0
	if r.building != nil {
		r.building.Cancel()
	}
}

// patches lists those that the depot must keep.
func (r *recalls) patches() (ids []digest.Sum) {
	for _, site := range r.sites {
		if !site.stored.IsZero() {
			ids = append(ids, site.stored)
		}
	}
	slices.SortFunc(ids, digest.Sum.Compare)
	return ids
}

func (r *recalls) take(node contact.Node, cluster string, bill message.Waybill) {
	if r.sites[node] == nil {
		r.sites[node] = &siteRecall{slots: map[int]offeredPart{}}
	}
	r.sites[node].cluster, r.sites[node].bill = cluster, bill
	r.serve(node)
}

// choose is the newest crate of the first box for which one will do. It is zero if there is none.
func (r *recalls) choose(site *siteRecall) (newest message.Crate) {
	for _, mark := range site.bill.Recall.Wanted {
		if pair := r.g.ledger.Pair(site.cluster, mark.Box.App); pair != nil {
			mark.Generation = max(mark.Generation, pair.Since) // earlier crates are those of a retired site with this name
		}
		for kept := range r.g.ledger.Crates(site.cluster, mark.Box, 0) {
			label := kept.Label
			if label.Order >= mark.Order && label.Generation >= mark.Generation && (newest.Release.IsZero() || label.Compare(newest) > 0) {
				newest = label
			}
		}
		if !newest.Release.IsZero() {
			break
		}
	}
	return newest
}

func (r *recalls) serve(node contact.Node) {
	site := r.sites[node]
	site.waits = false
	crate := r.choose(site)
	if crate.Release != site.patch.Crate {
		site.patch, site.stored = message.CratePatch{Crate: crate.Release, Bytes: crate.Bytes}, digest.Sum{}
	}
	if !crate.Release.IsZero() && site.stored.IsZero() {
		r.build(node, site)
	}
	next := map[int]int{}
	for index := range site.missing().All {
		if _, taken := next[index%message.RecallSlots]; !taken {
			next[index%message.RecallSlots] = index
		}
		if len(next) == message.RecallSlots {
			break
		}
	}
	filled := site.bill.Recall.Filled.Set()
	for slot := range message.RecallSlots {
		_, isOffered := site.slots[slot]
		if index, has := next[slot]; has {
			r.offer(node, site, slot, index)
		} else if isOffered || filled.Has(slot) {
			r.offered -= len(site.slots)
			delete(site.slots, slot)
			r.offered += len(site.slots)
			r.post(node, slot, message.CrateReceipt{Round: site.bill.Round})
		}
	}
}

// missing are the parts of its patch that the site has not confirmed.
func (s *siteRecall) missing() span.Set {
	if s.stored.IsZero() {
		return nil
	}
	missing := span.Whole(s.patch.Parts())
	for _, arriving := range s.bill.Recall.Arriving {
		if arriving.Patch == s.patch.ID {
			missing = missing.Minus(arriving.Parts.Set())
		}
	}
	return missing
}

func (r *recalls) offer(node contact.Node, site *siteRecall, slot, index int) {
	was, isOffered := site.slots[slot]
	part := offeredPart{site.patch.ID, index, site.bill.Round}
	if isOffered && was == part {
		return
	}
	if !isOffered && r.offered >= mostRecalledParts {
		r.later(site)
		return
	}
	piece, ok := r.g.config.Depot.Piece(site.stored, index/message.PartsOfPiece)
	if !ok { // it was damaged, and is made again
		site.stored = digest.Sum{}
		r.later(site)
		return
	}
	if !isOffered {
		r.offered++
	}
	site.slots[slot] = part
	data := piece.Data[index%message.PartsOfPiece*message.PartSize:][:site.patch.PartLen(index)]
	r.post(node, slot, message.CrateReceipt{Round: part.round, Part: &message.CratePart{Patch: site.patch, Index: index, Data: data}})
}

func (r *recalls) post(node contact.Node, slot int, receipt message.CrateReceipt) {
	r.g.config.Node.PostWithPriority(message.KindCrateReceipt, node, message.RecallKey(slot), wire.Encode(receipt), message.Routine)
}

func (r *recalls) later(site *siteRecall) {
	site.waits = true
	r.retry.Within(loop.Wall(r.g.loop, unpackRetry))
}

func (r *recalls) build(node contact.Node, site *siteRecall) {
	if r.building != nil {
		r.later(site)
		return
	}
	crate := site.patch.Crate
	r.building = r.g.config.Depot.Build(depot.Order{Target: crate, Effort: depot.Raw, Format: version.Third}, func(built depot.Built, err error) {
		r.building = nil
		if r.sites[node] != site || site.patch.Crate != crate {
			return
		}
		if err != nil { // the site asks again
			r.g.loop.Log().Warn("cannot send a crate back to its cluster yet", "cluster", site.cluster, "crate", crate.Short(), "error", err)
			site.waits = false
			return
		}
		r.g.loop.Log().Info("sending a crate back to its cluster, which has lost it", "cluster", site.cluster, "crate", crate.Short(), "bytes", built.Size)
		site.stored, site.patch.ID, site.patch.Size = built.ID, built.ID.Short(), built.Size
		r.serve(node)
	})
}
