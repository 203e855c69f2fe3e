package known_test

import (
	"math/bits"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
)

func rosterOf(size int) (roster known.Roster) {
	for index := range size {
		roster.Machines = append(roster.Machines, index)
	}
	return roster
}

// The first keepers hold a record. Every way for the others to be silent, and for
// disks to be lost within the assumption, is tried.
func TestEveryLookMeetsEveryRecord(t *testing.T) {
	for size := 1; size <= 11; size++ {
		roster := rosterOf(size)
		holders := uint(1)<<roster.WriteQuorum() - 1
		for silent := range uint(1) << size {
			// A look misses the record if every holder that answers has lost it.
			lost := holders &^ silent
			for _, trust := range []known.Trust{known.Unsure, known.Empty} {
				tally := roster.Count(func(node lan.Peer) (known.Answer, bool) {
					if lost>>node.Index&1 == 1 {
						return known.Answer{Trust: trust}, true
					}
					return known.Answer{Trust: known.Sure}, silent>>node.Index&1 == 0
				})
				if assumed := trust == known.Empty || bits.OnesCount(lost) <= roster.Losses(); assumed && tally.Looked() {
					t.Fatalf("of %d keepers, %b are silent and %b lost, and a look misses the record", size, silent, lost)
				}
			}
		}
	}
}

func TestHowManyKeepersMayBeSilent(t *testing.T) {
	for size, want := range map[int][2]int{3: {0, 0}, 4: {1, 0}, 5: {1, 1}, 6: {2, 1}, 7: {2, 1}, 8: {3, 1}, 9: {3, 2}} {
		for i, trust := range []known.Trust{known.Sure, known.Unsure} {
			for silent := range size {
				tally := rosterOf(size).Count(func(node lan.Peer) (known.Answer, bool) {
					return known.Answer{Trust: trust, Stored: true}, node.Index >= silent
				})
				if records := tally.Looked() && tally.Stored(); records != (silent <= want[i]) {
					t.Errorf("%d keepers of trust %d, with %d silent, record: %v", size, trust, silent, records)
				}
			}
		}
	}
}

func TestRostersThatCountDoNotDependOnTheOrderOfMerging(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rosters := rapid.SliceOf(rapid.Custom(func(t *rapid.T) known.Roster {
			return known.Roster{Number: rapid.Uint64Range(1, 4).Draw(t, "number"), ID: rapid.Uint64Range(0, 2).Draw(t, "id"), Done: rapid.Bool().Draw(t, "done")}
		})).Draw(t, "rosters")
		var site, other known.Site
		var lastDone known.Roster
		for i, shuffled := range rapid.Permutation(rosters).Draw(t, "order") {
			site, other = site.Merge(known.Site{Rosters: rosters[i : i+1]}), known.Site{Rosters: []known.Roster{shuffled}}.Merge(other)
			if rosters[i].Done && rosters[i].Compare(lastDone) > 0 {
				lastDone = rosters[i]
			}
		}
		counting := map[[2]uint64]bool{}
		for _, roster := range rosters {
			if roster.Compare(lastDone) >= 0 {
				counting[[2]uint64{roster.Number, roster.ID}] = true
			}
		}
		if !site.Equal(other) || len(site.Rosters) != len(counting) || lastDone.Done && site.Rosters[0].Compare(lastDone) != 0 {
			t.Fatalf("got %+v and %+v", site.Rosters, other.Rosters)
		}
	})
}
