package ondisk

import (
	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/footprint"
)

var efforts = [...]patch.Effort{depot.Best: patch.Best, depot.Quick: patch.Quick, depot.Fast: patch.Fast, depot.Rough: patch.Rough, depot.Raw: patch.Raw}

// Estimate implements depot.Ground.
func (g *Ground) Estimate(order depot.Order, work depot.Work) depot.Estimate {
	return cost.Of(order, work).Estimate(g.computer.Cores, g.config.Loop.Speed())
}

// Computer implements depot.Ground.
func (g *Ground) Computer() depot.Computer { return g.begun.on(g.computer) }

// A replica's patches leave most of its memory to the ledger, uploads and the page cache. A builder has only the last.
const replicaShare, builderShare = 0.3, 0.5

// thisComputer gives patches a share of the memory. Urgent ones may take up to as much again.
func thisComputer(share float64) depot.Computer {
	const least = 64 << 20
	memory := int64(share * float64(footprint.Memory()))
	return depot.Computer{Cores: cores.Count(), Memory: max(memory-min(memory/2, patch.MakeMemory/2), least)}
}
