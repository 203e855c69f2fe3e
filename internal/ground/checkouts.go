package ground

import "lodestar/internal/content/digest"

// checkouts are a release that is wanted and one that is offered in its place, which may be of the same commit.
type checkouts struct{ wanted, offered digest.Sum }

// sameCommits picks the pairs whose releases differ only in what a checkout adds.
// Deploying such a release would run a job or a migration again, though no file has changed.
func (g *Ground) sameCommits(pairs []checkouts, done func(same []checkouts)) {
	if len(pairs) == 0 || g.config.Open == nil {
		done(nil)
		return
	}
	pair, alike := pairs[0], false
	read := func(error) {
		g.loop.Go(func() {
			// One that no replica can read has to be deployed again in any case.
			manifest, _, err := g.config.Open(pair.wanted)
			alike = err == nil && manifest.DiffersOnlyByCheckout(pair.offered)
		}, func() {
			g.sameCommits(pairs[1:], func(same []checkouts) {
				if alike {
					same = append(same, pair)
				}
				done(same)
			})
		})
	}
	if g.config.Depot.Has(pair.wanted) {
		read(nil)
	} else {
		g.config.Depot.Fetch(pair.wanted, read)
	}
}
