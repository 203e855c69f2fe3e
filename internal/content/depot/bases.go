package depot

import "slices"

// AddUseful adds to a patch's bases the other apps' releases that hold enough
// of its target to be worth depending on, best first. lackedBy measures what
// some releases lack of the target.
func AddUseful[R any](bases, others []R, lackedBy func(...R) int64) []R {
	const maxBases, leastSaving = 3, 16 << 10
	for lacking := lackedBy(bases...); len(bases) < maxBases; {
		best, toBeat := -1, lacking-max(leastSaving, lacking/50)
		for i, other := range others {
			if left := lackedBy(append(slices.Clip(bases), other)...); left < toBeat {
				best, toBeat = i, left
			}
		}
		if best < 0 {
			break
		}
		bases, lacking = append(bases, others[best]), toBeat
	}
	return bases
}
