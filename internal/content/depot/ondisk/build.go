package ondisk

import (
	"context"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/protocol/message"
)

// building is a depot.Job.
type building struct {
	*urgency.Job
	cancel context.CancelFunc
}

func (b building) Cancel() { b.cancel() }

// Build implements depot.Ground.
func (g *Ground) Build(order depot.Order, done func(depot.Built, error)) depot.Job {
	needed := []digest.Sum{order.Target}
	if !order.Base.IsZero() && len(order.Repair) == 0 {
		needed = append(needed, order.Base)
	}
	letGo := g.store.Hold(slices.Concat(needed, order.Others)...)
	ctx, cancel := context.WithCancel(g.ctx)
	ctx, turn := g.gate.Begin(ctx, order.Urgent)
	var built depot.Built
	var err error
	g.config.Loop.Go(func() {
		defer letGo()
		defer cancel()
		defer turn.End()
		began := time.Now()
		turn.Idle(func() { err = g.fetchAll(ctx, needed) })
		if err != nil {
			return
		}
		err = g.withMending(needed, func() (err error) {
			built, err = g.build(ctx, order, needed)
			return err
		})
		if err == nil {
			g.config.Loop.Log().Info("built a patch", "release", built.Target, "bases", built.Bases, "effort", order.Effort, "builder", order.Builder, "checker", order.Checker, "bytes", built.Size, "took", since(began), "parts", len(built.Carried()))
		}
	}, func() { done(built, err) })
	return building{turn, cancel}
}

func (g *Ground) fetchAll(ctx context.Context, ids []digest.Sum) error {
	for _, id := range ids {
		if err := g.fetch(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (g *Ground) build(ctx context.Context, order depot.Order, needed []digest.Sum) (depot.Built, error) {
	manifests, err := g.manifests(needed)
	if err != nil {
		return depot.Built{}, err
	}
	job := job{Ground: g, ctx: ctx, target: manifests[0], wanted: manifests[0].Chunks()}
	var draft *patchDraft
	if len(order.Repair) > 0 {
		draft, err = job.draftRepair(order.Repair)
	} else {
		job = job.withBases(manifests[1:], order)
		draft, err = job.draftSmallest(order)
	}
	if err != nil {
		return depot.Built{}, err
	}
	defer draft.Discard()
	built := depot.Built{Patch: job.unmade(), Largest: costsOf(draft.largest)}
	built.CheckerFault = draft.checkerFault
	built.Hurried = order.Effort != depot.Best && slices.ContainsFunc(draft.largest, func(c patch.Cost) bool { return !c.Incompressible() })
	if draft.cutter != nil && draft.size > depot.PartAfter(0) {
		built.Patch, err = draft.cutter.finish()
		return built, err
	}
	if order.KeyFor != nil {
		built.Key = order.KeyFor(draft.tree().PatchID())
		if err := draft.encrypt(built.Key); err != nil {
			return depot.Built{}, err
		}
	}
	built.ID, built.Size = draft.tree().PatchID(), draft.size
	return built, g.patches.commit(draft)
}

// unmade names the job's releases, and no bytes.
func (j job) unmade() message.Patch {
	named := message.Patch{Target: j.target.ID().Short()}
	for _, base := range j.bases {
		named.Bases = append(named.Bases, base.ID().Short())
	}
	return named
}
