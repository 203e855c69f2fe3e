package ledger

import (
	"slices"

	"lodestar/internal/content/digest"
)

// The retention counts deploys, and not releases: one deploy may have a release for each processor, or for each cluster.

// offers gives the deploy that each of Offered counts for. Release 4.0 drops OfferedBy, and each then counts by itself.
func (a *App) offers() []uint64 {
	if len(a.OfferedBy) == len(a.Offered) {
		return a.OfferedBy
	}
	apart := make([]uint64, len(a.Offered))
	for i := range apart {
		apart[i] = ^uint64(i) // which no generation has
	}
	return apart
}

// offer makes the releases of the newest generation the latest. If they all count for one earlier deploy, as when
// only one cluster's settings change, that deploy becomes the latest, and no other is displaced.
func (a *App) offer(releases []digest.Sum) {
	offers, given := a.offers(), map[digest.Sum]bool{}
	for _, release := range releases {
		given[release] = true
	}
	var earlier []uint64
	for i, release := range a.Offered {
		if given[release] {
			earlier = append(earlier, offers[i])
		}
	}
	repeats := len(earlier) == len(releases) && len(slices.Compact(earlier)) == 1
	var kept, latest []digest.Sum
	var by []uint64
	for i, release := range a.Offered {
		switch {
		case given[release]:
		case repeats && offers[i] == earlier[0]:
			latest = append(latest, release)
		default:
			kept, by = append(kept, release), append(by, offers[i])
		}
	}
	a.Offered = slices.Concat(kept, latest, releases)
	a.OfferedBy = append(by, slices.Repeat([]uint64{a.Newest}, len(a.Offered)-len(kept))...)
}

// beforeLatest counts those of Offered that are from before the latest few deploys.
func (a *App) beforeLatest(deploys int) int {
	offers := a.offers()
	for i, deploy := range slices.Backward(offers) {
		if i == len(offers)-1 || deploy != offers[i+1] {
			deploys--
		}
		if deploys < 0 {
			return i + 1
		}
	}
	return 0
}

// noteUpgrade remembers what a release has added to the nearest of its bases.
func (a *App) noteUpgrade(release digest.Sum, measure Measure) {
	if len(measure.Added) == 0 {
		return
	}
	if least := slices.Min(measure.Added); least > 0 {
		base := measure.Bases[slices.Index(measure.Added, least)]
		a.Upgrades = lastOf(append(a.Upgrades, Upgrade{base, release, least, measure.guessFrom(base)}), recent)
	}
}
