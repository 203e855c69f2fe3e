package ondisk

import (
	"math"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch"
	"lodestar/internal/platform/loop"
)

var efforts = [...]patch.Effort{depot.Best: patch.Best, depot.Quick: patch.Quick, depot.Fast: patch.Fast, depot.Rough: patch.Rough, depot.Raw: patch.Raw}

// rate is what an effort costs, as measured on real programs.
type rate struct {
	// compare and apply are the processor time at each end, for each byte of changed chunks that have a base.
	compare, apply time.Duration
	// modelled is how many bytes of a patch its strong coder will write, and loose how much larger those are than at Best.
	modelled, loose float64
}

var rates = [...]rate{
	depot.Best:  {280, 110, math.Inf(1), 1},
	depot.Quick: {280, 110, 3e6, 1.03},
	depot.Fast:  {200, 110, 0.5e6, 1.2},
	depot.Rough: {160, 65, 30e3, 2},
	depot.Raw:   {},
}

const (
	// Processor time for each byte of changed chunks, to make or to apply anything but a difference.
	plainChanged time.Duration = 30
	// The same for each byte that the strong coder writes, and reads.
	makeModelled, applyModelled time.Duration = 20_000, 12_000
	// unmodelled is how much larger a patch is where zstd takes over from the strong coder.
	unmodelled = 1.7
	// cores is about how many one patch keeps busy.
	cores = 2
)

// Estimate implements depot.Ground.
func (g *Ground) Estimate(order depot.Order, work depot.Work) depot.Estimate {
	r, changed, guess := rates[order.Effort], float64(work.Changed), float64(work.Guess)
	// A patch of half its changed chunks or more is of bytes that are packed already, or random.
	packed := max(0, min(1, 4*guess/(changed+1)-1))
	compressible := guess * (1 - packed)
	modelled := min(compressible, r.modelled)
	bytes := guess + modelled*(r.loose-1) + (compressible-modelled)*(max(unmodelled, r.loose)-1)
	// Only Best opens what a first install has packed, and that is slow.
	if saving := packed * max(0, changed-guess); order.Base.IsZero() && order.Effort == depot.Best {
		modelled += saving
	} else if order.Base.IsZero() {
		bytes += saving
	}
	making, applying := float64(r.compare), float64(r.apply)
	if order.Plain || len(order.Repair) > 0 {
		modelled, bytes = 0, guess
	}
	if order.Effort == depot.Raw && !order.Plain && len(order.Repair) == 0 {
		// Programs compress to two fifths, and what is packed already has a larger guess.
		bytes = max(bytes, min(changed, max(0.4*changed, 4*guess)))
	}
	if order.Base.IsZero() || modelled == 0 {
		making, applying = float64(plainChanged), float64(plainChanged)
	}
	takes := func(nanoseconds float64) time.Duration {
		return loop.Wall(g.config.Loop, time.Duration(nanoseconds/cores))
	}
	apply := takes(changed*applying + modelled*float64(applyModelled))
	return depot.Estimate{
		Bytes: int64(bytes),
		// The ground applies each patch to check it.
		Make:  takes(changed*making+modelled*float64(makeModelled)) + apply,
		Apply: apply,
	}
}
