package delta

import "sort"

// Cost is about what one target takes in a delta.
type Cost struct {
	Bytes int
	// Random and Hurried count the target's new bytes that bypassed the models:
	// because nothing would compress them, or for want of time.
	Random, Hurried int
}

// tally is an encoding lane's account of its output.
type tally struct {
	costs         []Cost
	stored        []int // per target, before zstd
	coded, passed int   // the lengths of the code and of the stored bytes at the last charge
}

// charge shares what the lane has written since the last charge among the targets in data[at:end].
func (b *lane) charge(at, end int) {
	t := &b.tally
	if b.coder.Decoding() || at >= end {
		return
	}
	if t.costs == nil {
		t.costs, t.stored = make([]Cost, len(b.fileEnds)), make([]int, len(b.fileEnds))
	}
	coded, stored := b.coder.Len()-t.coded, len(b.stored)-t.passed
	t.coded, t.passed = b.coder.Len(), len(b.stored)
	for i := sort.SearchInts(b.fileEnds, at+1); at < end && coded+stored > 0; i++ {
		n := min(b.fileEnds[i], end) - at
		share := func(left *int) int {
			part := int(float64(*left) * float64(n) / float64(end-at))
			*left -= part
			return part
		}
		t.costs[i].Bytes += share(&coded)
		bypassed := share(&stored)
		t.stored[i] += bypassed
		if b.overspent {
			t.costs[i].Hurried += bypassed
		} else {
			t.costs[i].Random += bypassed
		}
		at += n
	}
}

// costs adds up the lanes' tallies, once their stored bytes are compressed.
func (j *job) costs() []Cost {
	costs := make([]Cost, len(j.fileEnds))
	for _, l := range j.lanes {
		ratio := float64(len(l.stored)) / float64(max(l.tally.passed, 1))
		for i, c := range l.tally.costs {
			costs[i].Bytes += c.Bytes + int(ratio*float64(l.tally.stored[i]))
			costs[i].Random += c.Random
			costs[i].Hurried += c.Hurried
		}
	}
	return costs
}
