package ondisk

import (
	"cmp"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
)

// withBases adds to an order's base the other apps' releases that have the
// target's chunks, and then those that have files like the rest.
func (j job) withBases(base []*release.Manifest, order depot.Order) job {
	j.bases = depot.AddUseful(base, sharingMost(j.target, j.whole(order.Others)), j.target.UniqueSize)
	j.related = j.whole(order.Related)
	for _, m := range j.related {
		if !slices.ContainsFunc(j.bases, func(base *release.Manifest) bool { return base.ID() == m.ID() }) {
			j.bases = append(j.bases, m)
		}
	}
	return j
}

// Liken implements depot.Ground.
func (g *Ground) Liken(order depot.Order, done func(depot.Likeness)) {
	letGo := g.store.Hold(append([]digest.Sum{order.Target}, order.Others...)...)
	var found depot.Likeness
	g.config.Loop.Go(func() {
		defer letGo()
		found, _ = g.liken(order) // The build meets the same failure, and reports it.
	}, func() { done(found) })
}

func (g *Ground) liken(order depot.Order) (found depot.Likeness, err error) {
	j := job{Ground: g, ctx: g.ctx}
	if err = g.fetch(g.ctx, order.Target); err == nil {
		j.target, err = g.store.Manifest(order.Target)
	}
	if err != nil {
		return found, err
	}
	related, share, err := g.finder.Find(g.ctx, j.target, j.withBases(nil, order).bases, j.whole(order.Others))
	for _, m := range related {
		found.Related, found.Share = append(found.Related, m.ID()), share
	}
	return found, err
}

// whole passes over the target, and the releases that are not whole here.
func (j job) whole(ids []digest.Sum) (whole []*release.Manifest) {
	seen := map[digest.Sum]bool{j.target.ID(): true}
	for _, id := range ids {
		if m, err := j.store.Manifest(id); err == nil && !seen[id] && j.store.Has(id) {
			seen[id], whole = true, append(whole, m)
		}
	}
	return whole
}

// sharingMost narrows any number of releases, in one pass, to those with most of a target's chunks.
func sharingMost(target *release.Manifest, others []*release.Manifest) []*release.Manifest {
	const most = 16
	if len(others) <= most {
		return others
	}
	counted, shared := map[release.Chunk]*release.Manifest{}, map[*release.Manifest]int64{}
	for _, chunk := range target.Chunks() {
		counted[chunk] = nil
	}
	for _, other := range others {
		for _, chunk := range other.Chunks() {
			if last, wanted := counted[chunk]; wanted && last != other {
				counted[chunk], shared[other] = other, shared[other]+int64(chunk.Size)
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(others), func(a, b *release.Manifest) int { return cmp.Compare(shared[b], shared[a]) })[:most]
}
