// Package cost says about how many bytes and how much processor time a patch takes at each effort.
//
// The ground chooses efforts by it, and the simulator charges it. Its prices were fitted to
// real releases with `patchbench -efforts`, and journal/real-costs.md says how right they are.
package cost

import (
	"cmp"
	"math"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/guess/makeup"
	"lodestar/internal/content/patch/version"
)

// Cost is that of one patch. The ground makes it and then applies it, and so does each controller apply it.
type Cost struct {
	Bytes       int64
	Make, Apply Task
}

// Task is some work for a computer.
type Task struct {
	// Seconds is its processor time, and Width how many cores it can keep busy.
	Seconds, Width float64
	Memory         int64
}

// On is how long it takes on some cores that have nothing else to do.
func (t Task) On(cores int) time.Duration {
	return seconds(t.Seconds / min(max(t.Width, 1), float64(cores)))
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// ControllerCores is what a controller is taken to have.
const ControllerCores = depot.UsualCores

// Estimate is for a ground whose computers have so many cores, and whose clock runs at a speed.
func (c Cost) Estimate(cores int, speed float64) depot.Estimate {
	scaled := func(d time.Duration) time.Duration { return time.Duration(float64(d) * speed) }
	return depot.Estimate{
		Bytes: c.Bytes, Make: scaled(c.Make.On(cores) + c.Apply.On(cores)), Processor: scaled(seconds(c.Make.Seconds + c.Apply.Seconds)),
		Apply: scaled(c.Apply.On(ControllerCores)), Width: max(c.Apply.Width, 1),
	}
}

// price is in processor seconds for each MB of changed chunks, and for each MB that the best effort would send.
type price struct{ changed, novel float64 }

// tariff is one way to make a patch.
type tariff struct {
	make, apply price
	// Up to slow MB of the best patch are paid for by novel, and are near times as large. The rest are far times as large.
	slow, near, far float64
	// leak is the share of the changed chunks that is sent besides.
	leak float64
}

var unlimited = math.Inf(1)

var (
	upgrades = [...]tariff{
		depot.Best:  {price{.34, 18}, price{.12, 13.3}, unlimited, 1, 1, 0},
		depot.Quick: {price{.33, 18}, price{.12, 13.3}, 5, 1.03, 2, 0},
		depot.Fast:  {price{.24, 20}, price{.10, 11}, 1.5, 1.45, 2.3, 0},
		depot.Rough: {price{.065, 1}, price{.028, .15}, 4, 3.3, 2.9, 0},
		depot.Raw:   {price{.013, .4}, price{.004, 0}, 4, 4.1, 3.3, .07},
	}
	installs = [...]tariff{
		depot.Best:  {price{.1, 27.5}, price{.02, 16.5}, unlimited, 1, 1, 0},
		depot.Quick: {price{.1, 27.5}, price{.02, 16.5}, 5, 1.03, 1.75, 0},
		depot.Fast:  {price{.035, 27.5}, price{.01, 16.5}, .25, 1.03, 2, 0},
		depot.Rough: {price{.04, 0}, price{.01, 0}, 0, 0, 1.75, 0},
		depot.Raw:   {price{.015, 0}, price{.004, 0}, 0, 0, 2.15, 0},
	}
	// A first install of more than denseInstall goes through LZMA at the quick effort, where the site can read that.
	dense = tariff{make: price{.32, 0}, apply: price{.025, 0}, far: 1.33}
	// These stand in where a site cannot read the swift coder.
	slowRough = tariff{price{.11, 6}, price{.05, 2}, 4, 2.9, 2.9, 0}
	chunks    = tariff{price{.017, 0}, price{.005, 0}, 0, 0, 2.15, 0}
	// Bytes that are random, or packed and left so, cost this at any effort.
	passing = tariff{make: price{.02, 0}, apply: price{.005, 0}}
	// An upgrade pays this besides for each archive that it opens, since both ends must compress it again as it was.
	reopening = tariff{make: price{.18, 0}, apply: price{.16, 0}}
)

const (
	mb = 1e6
	// Programs compress to this share at worst, so no patch of them is larger.
	compressed = 0.32
	// At the quick effort, a first install of more than so many MB goes wholly through zstd, or through LZMA.
	quickInstall, denseInstall = 64, 48
	// alikeSaves is the share of what resembles another app's bytes that need not be sent.
	alikeSaves = 0.8
	// unopened is the share of an archive's changed chunks that an upgrade sends if it does not open it.
	unopened = 0.3
)

// Of prices an order at its effort.
func Of(order depot.Order, work depot.Work) Cost {
	if order.Plain || len(order.Repair) > 0 {
		return chunks.cost(float64(work.Changed)/mb, 0, float64(work.Guess)/mb)
	}
	if work.Makeup == (makeup.Shares{}) {
		return unsorted(order, work)
	}
	parts := work.Parts()
	of := func(p makeup.Part) depot.Work {
		return depot.Work{Changed: p.Changed, Guess: p.Guess, Alike: work.Alike}
	}
	plain, archives, random := of(parts[makeup.Plain]), of(parts[makeup.Archives]), parts[makeup.Random]
	c := passing.cost(float64(random.Changed)/mb, 0, float64(random.Guess)/mb).beside(Weights(order, of(parts[makeup.Floats])))
	changed := float64(archives.Changed) / mb
	switch {
	case order.Base.IsZero():
		c = c.beside(newArchives(order, archives, float64(work.Changed)/mb))
	case order.Effort == depot.Raw:
		c = c.beside(passing.cost(changed, 0, max(float64(archives.Guess)/mb, unopened*changed)))
	default:
		c, plain.Changed, plain.Guess = c.beside(reopening.cost(changed, 0, 0)), plain.Changed+archives.Changed, plain.Guess+archives.Guess
	}
	return c.beside(programs(order, plain, 0))
}

// newArchives prices those of a first install of some MB. Below version.Fourth, only the two slowest efforts open them.
func newArchives(order depot.Order, work depot.Work, install float64) Cost {
	const inflation = 2.5
	changed, guess := float64(work.Changed)/mb, float64(work.Guess)/mb
	opening := tariff{make: price{.4, 0}, apply: price{.15, 0}}
	switch {
	case order.Effort == depot.Best:
		return installs[depot.Best].cost(inflation*changed, guess/2, guess/2)
	case order.Effort == depot.Quick && readsDense(order) && install+(inflation-1)*changed > denseInstall:
		return tariff{make: price{1, 0}, apply: price{.16, 0}}.cost(changed, 0, .66*guess)
	case order.Effort == depot.Rough && readsDense(order):
		return tariff{make: price{.16, 0}, apply: price{.1, 0}}.cost(changed, 0, min(.87*guess, .91*changed))
	case order.Effort == depot.Raw && readsDense(order):
		return tariff{make: price{.014, 0}, apply: price{.007, 0}}.cost(changed, 0, .9*changed)
	case order.Effort == depot.Quick && install <= quickInstall:
		return opening.cost(changed, 0, .75*guess)
	case order.Effort == depot.Quick:
		return opening.cost(changed, 0, .86*changed)
	case order.Effort == depot.Rough:
		return tariff{make: price{.026, 0}, apply: price{.004, 0}}.cost(changed, 0, .91*changed)
	case order.Effort == depot.Raw:
		return tariff{make: price{.009, 0}, apply: price{.004, 0}}.cost(changed, 0, .92*changed)
	}
	return passing.cost(changed, 0, .92*changed)
}

// unsorted prices a change whose makeup is not known. A patch of half its changed chunks or more is taken to be of packed bytes.
func unsorted(order depot.Order, work depot.Work) Cost {
	return programs(order, work, max(0, min(1, 4*float64(work.Guess)/float64(work.Changed+1)-1)))
}

// programs prices what compresses, but for a share that is packed already, or random.
func programs(order depot.Order, work depot.Work, packed float64) Cost {
	changed, guess := float64(work.Changed)/mb, float64(work.Guess)/mb
	t, novel := tariffOf(order, changed), guess*(1-packed)
	bytes := t.bytes(changed*(1-packed), novel)
	if !order.Base.IsZero() && t == chunks {
		bytes = max(bytes, compressed*changed*(1-packed))
	}
	if len(order.Related) > 0 && order.Effort.Searches() {
		saved := alikeSaves * work.Alike
		if order.Effort == depot.Rough {
			saved *= 0.7 // It finds fewer of the near matches.
		}
		order.Base = order.Related[0]
		t, novel, bytes = tariffOf(order, changed), novel*(1-saved), bytes*(1-saved)
	}
	bytes = min(bytes, max(novel*chunks.far, compressed*changed)) + guess*packed
	// Only the best effort opens what a first install has packed, and that is slow.
	if saving := packed * max(0, changed-guess); order.Base.IsZero() && order.Effort == depot.Best {
		novel += saving
	} else if order.Base.IsZero() {
		bytes += saving
	}
	c, rest := t.cost(changed*(1-packed), novel, bytes), passing.cost(changed*packed, 0, 0)
	// An upgrade that shrinks only so far is most likely of weights.
	if !order.Base.IsZero() && guess < 0.9*changed {
		part := depot.Work{Changed: int64(changed * packed * mb), Guess: int64(guess * packed * mb)}
		rest = Weights(order, part)
		c.Bytes += rest.Bytes - part.Guess
	}
	return Cost{c.Bytes, c.Make.beside(rest.Make), c.Apply.beside(rest.Apply)}
}

func tariffOf(order depot.Order, changed float64) tariff {
	swift := readsSwift(order)
	switch install := order.Base.IsZero(); {
	case order.Effort == depot.Raw && !swift:
		return chunks
	case install && order.Effort == depot.Rough && !swift:
		return tariff{make: installs[depot.Fast].make, apply: installs[depot.Fast].apply, far: installs[depot.Fast].far}
	case install && order.Effort == depot.Quick && readsDense(order) && changed > denseInstall:
		return dense
	case install && order.Effort == depot.Quick && changed > quickInstall:
		return tariff{make: price{.12, 0}, apply: installs[depot.Fast].apply, far: 1.7}
	case install:
		return installs[order.Effort]
	case order.Effort == depot.Rough && !swift:
		return slowRough
	}
	return upgrades[order.Effort]
}

func (t tariff) bytes(changed, novel float64) float64 {
	slow := min(novel, t.slow)
	return slow*t.near + (novel-slow)*t.far + changed*t.leak
}

// cost takes MB. A patch is made in units of up to 64 MB, each on a core or two, and the strong coder adds lanes.
func (t tariff) cost(changed, novel, bytes float64) Cost {
	const mostWidth, unit, mostMemory = 8, 64, 704
	slow := min(novel, t.slow)
	task := func(p price, width, copies float64) Task {
		return Task{p.changed*changed + p.novel*slow, min(mostWidth, width+changed/unit), int64(mb * min(copies*changed, mostMemory))}
	}
	return Cost{int64(math.Round(bytes * mb)), task(t.make, 1.5, 6), task(t.apply, 1+min(slow*t.apply.novel/13, 1), 2.5)}
}

func (c Cost) beside(other Cost) Cost {
	return Cost{c.Bytes + other.Bytes, c.Make.beside(other.Make), c.Apply.beside(other.Apply)}
}

func (t Task) beside(other Task) Task {
	return Task{t.Seconds + other.Seconds, max(t.Width, other.Width), max(t.Memory, other.Memory)}
}

// Weights prices a patch of floats, which have coders of their own.
func Weights(order depot.Order, work depot.Work) Cost {
	changed, guess := float64(work.Changed)/mb, float64(work.Guess)/mb
	making, applying := .14, .088
	switch swift := readsSwift(order); {
	case order.Plain || len(order.Repair) > 0 || order.Effort == depot.Raw && !swift:
		return passing.cost(changed, 0, max(guess, 0.78*changed))
	case order.Effort >= depot.Rough && swift:
		making, applying, guess = .025, .01, min(1.01*guess, max(guess, changed))
	}
	// Each unit of 8 MB takes one core.
	width, memory := max(1, min(8, changed/8)), int64(mb*min(2*changed, 128))
	return Cost{int64(math.Round(guess * mb)), Task{making * changed, width, memory}, Task{applying * changed, width, memory}}
}

func readsSwift(order depot.Order) bool { return cmp.Or(order.Format, version.Newest) >= version.Third }

func readsDense(order depot.Order) bool {
	return cmp.Or(order.Format, version.Newest) >= version.Fourth
}
