package simdepot

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	patcher "lodestar/internal/content/patch"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/loop"
)

// A scenario says how many bytes of a version are new, which is the size of its best patch. Real upgrades renew from
// 20 to 20,000 bytes of chunks for each such byte, and retrained weights about four.
const softwareGrowth, weightsGrowth = 100, 4

func (r *release) growth() int64 {
	if r.kind == scenario.Model {
		return weightsGrowth
	}
	return softwareGrowth
}

// Real rates of laying files out and of checking them, in bytes a second.
const manyFilesRate, recheckRate = 160e6, 500e6

// The computers of a scenario that names none.
const groundCores, groundMemory = 8, 32 << 30

// priced is what a patch with so many new bytes would take, were its release real software.
func (c *Catalog) priced(r *release, order depot.Order, novel int64) cost.Cost {
	switch {
	case c.Nominal:
		work := float64(r.chunkBytes(novel))
		return cost.Cost{Bytes: novel, Make: cost.Task{Seconds: work / buildRate}, Apply: cost.Task{Seconds: work / applyRate}}
	case len(order.Repair) > 0:
		return cost.Of(order, depot.Work{Changed: novel, Guess: novel})
	case r.kind == scenario.Model:
		return cost.Weights(order, depot.Work{Changed: min(r.size, r.growth()*novel), Guess: novel})
	}
	return cost.Of(order, depot.Work{Changed: min(r.size, r.growth()*novel), Guess: novel})
}

// charged is priced, but for an error of up to a factor of 1.5 either way, which no estimate knows.
func (c *Catalog) charged(r *release, order depot.Order, novel int64) cost.Cost {
	priced := c.priced(r, order, novel)
	if !c.Nominal {
		luck := math.Pow(1.5, 2*float64(binary.BigEndian.Uint16(r.id[8:]))/math.MaxUint16-1)
		priced.Make.Seconds, priced.Apply.Seconds = priced.Make.Seconds*luck, priced.Apply.Seconds*luck
	}
	return priced
}

// Estimate implements depot.Ground.
func (d *Depot) Estimate(order depot.Order, work depot.Work) depot.Estimate {
	r := d.release(order.Target)
	if r == nil || d.Nominal {
		making := takes(work.Changed, buildRate)
		return depot.Estimate{Bytes: work.Guess, Make: making, Processor: making, Apply: takes(work.Changed, applyRate)}
	}
	return d.priced(r, order, min(work.Guess, r.size)).Estimate(d.Computer().Cores, 1)
}

// Computer implements depot.Ground. A replica leaves most of its memory to the rest of its work.
func (c *Catalog) Computer() depot.Computer {
	return depot.Computer{Cores: cmp.Or(c.computers.GroundCores, groundCores), Memory: cmp.Or(int64(c.computers.GroundMemory), groundMemory) * 3 / 10}
}

// newComputer has no bounds at nominal costs, under which no task slows another.
func (c *Catalog) newComputer(has depot.Computer, now func() time.Duration, after func(time.Duration, func()) loop.Timer) *computer {
	if c.Nominal {
		has.Cores = math.MaxInt32
	}
	return &computer{Computer: has, now: now, after: after}
}

// making is the computer on which a replica builds, and applying that on which a controller applies.
func (d *Depot) making() *computer { return d.own(d.Computer()) }

func (d *Depot) applying() *computer {
	return d.own(depot.Computer{Cores: cmp.Or(d.computers.ControllerCores, cost.ControllerCores), Memory: patcher.ApplyMemory})
}

func (d *Depot) own(has depot.Computer) *computer {
	if d.computer == nil {
		d.computer = d.newComputer(has, d.process.Elapsed, d.process.After)
	}
	return d.computer
}

// installRate is that of laying a release out, or of checking it if that has been done.
func (c *Catalog) installRate(r *release, laidOut bool) float64 {
	switch {
	case c.Nominal && laidOut:
		return hashRate
	case laidOut:
		return recheckRate
	case !c.Nominal && (r.kind == scenario.Tree || r.kind == scenario.Image):
		return manyFilesRate
	}
	return writeRate
}
