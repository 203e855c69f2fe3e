package spec

import "slices"

// Generations is a set of an app's generations, as runs in rising order.
type Generations []Run

// Run is the generations from First to Last, both included.
type Run struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

// mostRuns bounds a Generations.
const mostRuns = 8

// Has reports whether a generation is in the set.
func (g Generations) Has(generation uint64) bool {
	return slices.ContainsFunc(g, func(run Run) bool { return run.First <= generation && generation <= run.Last })
}

// With adds a run above all that the set has. Past the bound, the gap between the two oldest runs is filled.
func (g Generations) With(first, last uint64) Generations {
	if first > last {
		return g
	}
	g = slices.Clone(g)
	if end := len(g) - 1; end >= 0 && g[end].Last+1 >= first {
		g[end].Last = last
		return g
	}
	if len(g) == mostRuns {
		g[1].First, g = g[0].First, g[1:]
	}
	return append(g, Run{First: first, Last: last})
}
