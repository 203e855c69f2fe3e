package delta

import "lodestar/internal/content/patch/match"

// widenFrom is the size of the targets from which a unit is taken to be the one that both ends wait for.
const widenFrom = 64 << 20

// time is like cost, but knows that the bytes after each burst of edits take a flag each. Its unit is about 10 µs.
func (w *workload) time() int { return w.literals + w.edits/4 + 2*w.segments + 15*w.bursts }

// widen divides the lanes of a large unit further, for the next parse. data has its addresses moved, so that its edits are nearly those that will be coded.
// Each lane more costs about a third of a percent there, since its parts have little to learn from each other.
func (a *alignment) widen(u Unit, data []byte, o Options) {
	const leastTime = 200_000
	lanes := min(2*o.Cores, maxLanes)
	if o.Modelled != Unlimited || len(data)-u.targetAt() < widenFrom || lanes <= len(a.lanes) {
		return
	}
	// A mark is a place where a lane could begin, and the time until there.
	type mark struct{ at, time int }
	marks, whole := []mark{{u.targetAt(), 0}}, workload{}
	a.eachStretch(data, u.targetAt(), len(data), a.segments, func(_ match.Segment, end int, w workload) {
		whole.add(w)
		if last := marks[len(marks)-1]; whole.time()-last.time > leastTime/64 && end-last.at > 2*guardSize && end < len(data) {
			marks = append(marks, mark{end, whole.time()})
		}
	})
	lanes = min(lanes, whole.time()/leastTime)
	if lanes <= len(a.lanes) {
		return
	}
	starts := []int{u.targetAt()}
	for _, m := range marks[1:] {
		if len(starts) < lanes && m.time >= len(starts)*whole.time()/lanes {
			starts = append(starts, m.at)
		}
	}
	a.lanes = laneRanges(starts, len(data))
}
