package ground

import (
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
)

// tiedBases lists the places, among a submission's bases, of those that a fix is about as near to by its chunks.
// A small change to one large program renews them all, and only a patch from each base then tells which it was built on.
func tiedBases(submit ledger.Submit, id digest.Sum, measured depot.Measured) (tied []int) {
	const most = 8
	if fix := submit.Submission.Hotfix; !slices.Contains(fix.AllReleases(), id) || fix.BuiltOn != 0 {
		return nil
	}
	for i, added := range measured.Added {
		if !submit.Measure.Bases[i].IsZero() && !ledger.Nearer(slices.Min(measured.Added), added) && len(tied) < most {
			tied = append(tied, i)
		}
	}
	if len(tied) < 2 {
		return nil
	}
	return tied
}

// guessEach gives some bases a guess of their own. The depot scales that of the nearest.
func (g *Ground) guessEach(id digest.Sum, bases []digest.Sum, places []int, guesses []int64, done func()) {
	if len(places) == 0 {
		done()
		return
	}
	left := len(places)
	for _, at := range places {
		g.config.Depot.Measure(id, bases[at:at+1], func(own depot.Measured, err error) {
			if err == nil {
				guesses[at] = own.Guesses[0]
			}
			left--
			if left == 0 {
				done()
			}
		})
	}
}
