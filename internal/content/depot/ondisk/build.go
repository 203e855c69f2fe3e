package ondisk

import (
	"runtime"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/protocol/message"
)

// Build implements depot.Ground.
func (g *Ground) Build(order depot.Order, done func(depot.Built, error)) {
	needed := []digest.Sum{order.Target}
	if !order.Base.IsZero() && len(order.Repair) == 0 {
		needed = append(needed, order.Base)
	}
	letGo := g.store.Hold(slices.Concat(needed, order.Others)...)
	var built depot.Built
	var err error
	g.config.Loop.Go(func() {
		defer letGo()
		began := time.Now()
		for _, id := range needed {
			if err = g.fetch(g.ctx, id); err != nil {
				return
			}
		}
		err = g.withMending(needed, func() (err error) {
			built, err = g.build(order, needed)
			return err
		})
		if err == nil {
			g.config.Loop.Log().Info("built a patch", "release", built.Target, "bases", built.Bases, "effort", order.Effort, "bytes", built.Size, "took", since(began))
		}
	}, func() { done(built, err) })
}

func (g *Ground) build(order depot.Order, needed []digest.Sum) (depot.Built, error) {
	manifests, err := g.manifests(needed)
	if err != nil {
		return depot.Built{}, err
	}
	job := job{Ground: g, target: manifests[0], wanted: manifests[0].Chunks()}
	var draft *patchDraft
	if len(order.Repair) > 0 {
		draft, err = job.draftRepair(order.Repair)
	} else if job, err = job.withBases(manifests[1:], order); err == nil {
		draft, err = job.draftSmallest(order)
	}
	if err != nil {
		return depot.Built{}, err
	}
	defer draft.Discard()
	built := depot.Built{Patch: message.Patch{Size: draft.size, Target: job.target.ID().Short()}, Dearest: costsOf(draft.dearest)}
	built.Hurried = order.Effort != depot.Best && slices.ContainsFunc(draft.dearest, func(c patch.Cost) bool { return !c.Incompressible() })
	if order.KeyFor != nil {
		built.Key = order.KeyFor(draft.tree().PatchID())
		if draft, err = g.patches.encrypted(draft, built.Key); err != nil {
			return depot.Built{}, err
		}
		defer draft.Discard()
	}
	built.ID = draft.tree().PatchID()
	for _, base := range job.bases {
		built.Bases = append(built.Bases, base.ID().Short())
	}
	return built, g.patches.commit(draft)
}

// Builders implements depot.Ground. Each build uses several cores.
func (g *Ground) Builders() int { return min(8, max(2, runtime.GOMAXPROCS(0)/2)) }
