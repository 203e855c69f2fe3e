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
func (j job) withBases(base []*release.Manifest, order depot.Order) (_ job, err error) {
	others := j.whole(order.Others)
	j.bases = depot.AddUseful(base, sharingMost(j.target, others), j.target.UniqueSize)
	// A patch in so great a hurry opens no other app's files.
	if order.Plain || order.Effort >= depot.Rough {
		return j, nil
	}
	j.related, err = j.finder.Find(j.ctx, j.target, j.bases, others)
	for _, m := range j.related {
		if !slices.Contains(j.bases, m) {
			j.bases = append(j.bases, m)
		}
	}
	return j, err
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
