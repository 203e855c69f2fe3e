package ground

import (
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/ground/ledger"
)

// While an upgrade travels, a release may be built on that, or on the one that its cluster has. Those are rivals.
// A small change to one large program renews all its chunks, so only a sample against each tells them apart.

// rivalsOf lists their places among a submission's bases, two by two.
func rivalsOf(book *ledger.Ledger, submit ledger.Submit) (rivals [][2]int) {
	const most = 4
	clusters, _ := book.Targets(submit.Submission)
	for _, cluster := range clusters {
		pair := book.Pair(cluster, submit.Submission.App)
		if pair == nil || len(rivals) == most {
			continue
		}
		held, _, behind := pair.Behind()
		usual, kept := pair.Base()
		places := [2]int{slices.Index(submit.Measure.Bases, held), slices.Index(submit.Measure.Bases, usual)}
		measured := min(places[0], places[1]) >= 0
		if behind && kept && measured && !slices.Contains(rivals, places) {
			rivals = append(rivals, places)
		}
	}
	return rivals
}

// tiedRivals lists the places of those that lack as many bytes of a release as each other.
func tiedRivals(book *ledger.Ledger, submit ledger.Submit, measured depot.Measured) (tied []int) {
	for _, places := range rivalsOf(book, submit) {
		if added := measured.Added[places[0]]; added > 0 && added == measured.Added[places[1]] {
			tied = append(tied, places[:]...)
		}
	}
	return tied
}

// rivalsAmong names those that a trial's sender is asked to compare its release with.
func rivalsAmong(book *ledger.Ledger, submit ledger.Submit, asked []string) (names []string) {
	for _, places := range rivalsOf(book, submit) {
		for _, at := range places {
			if name := submit.Measure.Bases[at].String(); slices.Contains(asked, name) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}
