package ground

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// A first install draws on the releases that its cluster has of other apps, such as images with the same base.
// One guess stands for all of a deploy's first installs, so it counts only on what each of those clusters has.

// neighbour is such a release.
type neighbour struct {
	app, cluster string
	release      digest.Sum
	saved        int64
}

// neighboursOf lists the newest of those for one of a deploy's releases.
func neighboursOf(book *ledger.Ledger, submission api.Submission, id digest.Sum) (common []neighbour) {
	const most = 16
	clusters, _ := book.Targets(submission)
	first := true
	for _, cluster := range clusters {
		if own := book.Pair(cluster, submission.App); own != nil && hasBase(own) || !submission.Sends(cluster, id) {
			continue
		}
		if first {
			common, first = heldOn(book.Site(cluster), submission.App), false
		}
		common = slices.DeleteFunc(common, func(n neighbour) bool { return wholeRelease(book.Pair(cluster, n.app)) != n.release })
		if len(common) == 0 {
			break
		}
	}
	slices.SortStableFunc(common, func(a, b neighbour) int { return cmp.Compare(b.saved, a.saved) })
	return common[:min(len(common), most)]
}

func hasBase(pair *ledger.Pair) bool {
	_, ok := pair.Base()
	return ok
}

func heldOn(site *ledger.Site, but string) (held []neighbour) {
	if site == nil {
		return nil
	}
	for _, pair := range site.Pairs() {
		if release := wholeRelease(pair); pair.App != but && !release.IsZero() {
			held = append(held, neighbour{pair.App, pair.Cluster, release, pair.Newest().Saved})
		}
	}
	return held
}

// wholeRelease is a pair's newest, if its cluster has reported holding that.
func wholeRelease(pair *ledger.Pair) digest.Sum {
	if pair == nil {
		return digest.Sum{}
	}
	if holding, ok := pair.Holding(pair.Newest().Release); ok && holding.Whole {
		return holding.Release
	}
	return digest.Sum{}
}

func releasesOf(neighbours []neighbour) (releases []digest.Sum) {
	for _, n := range neighbours {
		releases = append(releases, n.release)
	}
	return releases
}

// lessShared bounds the guess of a first install by what each of its neighbours lacks of it.
func lessShared(measured depot.Measured, bases []digest.Sum, lacked []int64) depot.Measured {
	at := slices.IndexFunc(bases, digest.Sum.IsZero)
	if at < 0 || len(lacked) == 0 || slices.Min(lacked) >= measured.Guesses[at] {
		return measured
	}
	measured.Guesses[at] = max(slices.Min(lacked), 1) // zero stands for no guess
	if len(bases) == 1 {
		measured.Largest = nil // they are of the whole release
	}
	return measured
}

// drawOnNeighbours is lessShared for a release that is here.
func drawOnNeighbours(g *Ground, submit ledger.Submit, id digest.Sum, measured depot.Measured, done func(depot.Measured)) {
	neighbours := neighboursOf(g.ledger, submit.Submission, id)
	if len(neighbours) == 0 {
		done(measured)
		return
	}
	g.config.Depot.Compare(id, releasesOf(neighbours), func(lacked []int64) { done(lessShared(measured, submit.Measure.Bases, lacked)) })
}

// toldOfNeighbours is lessShared for a release that is not. It also lists those of which its sender has yet to tell.
func toldOfNeighbours(book *ledger.Ledger, caller api.Caller, submit ledger.Submit, told api.Sizes, measured depot.Measured) (_ depot.Measured, untold []string) {
	var lacked []int64
	for _, n := range neighboursOf(book, submit.Submission, told.Release) {
		switch added, known := told.Added[n.release.String()]; {
		case !caller.May(api.Viewer, n.app, n.cluster):
		case known:
			lacked = append(lacked, max(added, 0))
		default:
			untold = append(untold, n.release.String())
		}
	}
	return lessShared(measured, submit.Measure.Bases, lacked), untold
}
