package simdepot

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/world"
)

var errCancelled = errors.New("the build was cancelled")

// job is a build on a replica. Its task is on that replica's computer, or on a builder's.
type job struct {
	*Depot
	order depot.Order
	on    *computer
	task  *task
	ended bool
	// fault is as in depot.Built. takeOver, while a second builder has the check, has the replica do that instead.
	fault    string
	takeOver func()
	finish   func(depot.Built, error)
}

// Build implements depot.Ground.
func (d *Depot) Build(order depot.Order, done func(depot.Built, error)) depot.Job {
	if d.Shelf.find(order.Target.Short()) != nil {
		return d.buildCrate(order, done)
	}
	if len(order.Repair) > 0 {
		order.Base = digest.Sum{}
	}
	letGo := d.useAll(append([]digest.Sum{order.Target, order.Base}, order.Others...))
	j := &job{Depot: d, order: order, finish: func(built depot.Built, err error) {
		letGo()
		done(built, err)
	}}
	d.fetchAll([]digest.Sum{order.Target, order.Base}, func(err error) {
		if err != nil {
			j.end(depot.Built{}, err)
			return
		}
		order.Others = slices.DeleteFunc(slices.Clone(order.Others), func(id digest.Sum) bool { return id == order.Target || !d.Has(id) })
		p := d.patch(order)
		work := d.charged(p.target, order, p.novel)
		switch {
		case order.Builder != "":
			j.delegate(d.site.builders[order.Builder], p, work)
		case len(p.parts) > 0:
			j.checkParts(p, p.unmade(), work.Make, j.checking(work.Apply))
		default:
			j.work(d.making(), work.Make, func() { j.check(p, work.Apply, true) })
		}
	})
	return j
}

func (j *job) end(built depot.Built, err error) {
	if !j.ended {
		j.ended = true
		if j.task != nil {
			j.on.stop(j.task)
		}
		j.finish(built, err)
	}
}

func (j *job) work(on *computer, work cost.Task, next func()) {
	if !j.ended {
		j.on, j.task = on, on.run(work, j.order.Urgent, func() { j.process.Post(next) })
	}
}

func (j *job) check(p *patch, work cost.Task, sound bool) {
	j.work(j.making(), j.checking(work), func() {
		if sound {
			j.store(p)
		} else {
			j.end(depot.Built{}, fmt.Errorf("%w: its patch does not give the release", depot.ErrBuilder))
		}
	})
}

// checking is the work of a check. The nominal rate of making includes it.
func (j *job) checking(work cost.Task) cost.Task {
	if j.Nominal {
		return cost.Task{}
	}
	return work
}

func (j *job) store(p *patch) {
	if len(p.parts) > 0 {
		j.checkParts(p, p.unmade(), cost.Task{}, cost.Task{})
	} else {
		j.keep(p, func() { j.succeed(p) })
	}
}

func (j *job) succeed(p *patch) {
	built := depot.Built{Patch: p.Patch, Hurried: p.hurried, CheckerFault: j.fault}
	if p.target.kind == scenario.Binary {
		built.Largest = []depot.Cost{{Path: p.target.app, Bytes: p.Size}}
	}
	j.end(built, nil)
}

// keep stores a patch or a part, or else ends the job.
func (j *job) keep(p *patch, then func()) {
	if j.ended {
		return
	}
	if p.built == 0 {
		p.built = j.process.Host().World().Now()
	}
	j.process.After(patchGrace, j.patches.use(p.ID))
	j.patches.put(p.ID, func(err error) {
		if err != nil {
			j.end(depot.Built{}, err)
		} else if !j.ended {
			then()
		}
	})
}

// checkOn has a second builder check a patch. A wrong one passes none.
func (j *job) checkOn(b *Builder, p *patch, work cost.Task, sound bool) {
	j.takeOver = func() {
		j.on.stop(j.task)
		j.takeOver = nil
		j.check(p, work, sound)
	}
	if b.condition == Dead {
		j.loseBuilder()
		return
	}
	b.take(j, p)
	j.work(b.computer, j.checking(work), func() {
		switch {
		case j.takeOver == nil:
		case sound && b.condition != Wrong:
			j.takeOver = nil
			j.store(p)
		default:
			j.fault = "it refused a good patch"
			j.takeOver()
		}
	})
}

// Hurry implements depot.Job.
func (j *job) Hurry() {
	j.order.Urgent = true
	if j.takeOver != nil {
		j.takeOver()
	} else if j.task != nil {
		j.on.change(func() { j.task.urgent = true })
	}
}

// Cancel implements depot.Job.
func (j *job) Cancel() { j.process.Post(func() { j.end(depot.Built{}, errCancelled) }) }

// Liken implements depot.Ground. The lab's apps have only whole chunks in common.
func (d *Depot) Liken(_ depot.Order, done func(depot.Likeness)) {
	d.process.After(startup, func() { done(depot.Likeness{}) })
}

// Condition is how a builder behaves.
type Condition string

// The conditions. A slow builder takes a hundred times as long, and a wrong one makes patches that fail their check.
const (
	Sound Condition = "sound"
	Dead  Condition = "dead"
	Slow  Condition = "slow"
	Wrong Condition = "wrong"
)

// builderPatience is how long a replica takes to notice that a builder has died.
const builderPatience = 5 * time.Second

// Builder is a computer that only makes and checks patches.
type Builder struct {
	site      *Site
	address   string
	computer  *computer
	condition Condition
	// jobs are those that it is making or checking, and holds the releases that it has been sent.
	jobs  []*job
	holds map[*release]bool
}

// AddBuilder gives the ground's site a sound builder, as large as a replica.
func (s *Site) AddBuilder(w *world.World, address string) *Builder {
	b := &Builder{site: s, address: address, computer: s.catalog.newComputer(s.catalog.Computer(), w.Now, w.After), condition: Sound, holds: map[*release]bool{}}
	s.builders[address] = b
	return b
}

// Set changes a builder's condition.
func (b *Builder) Set(condition Condition) {
	b.condition = condition
	b.computer.change(func() { b.computer.slowness = map[Condition]float64{Slow: 100}[condition] })
	if condition == Dead {
		for _, j := range b.jobs {
			if j.on == b.computer {
				b.computer.stop(j.task)
				j.loseBuilder()
			}
		}
		b.jobs = nil
	}
	for _, d := range b.site.members {
		if d != nil {
			d.process.After(builderPatience, func() { d.tellOf(b) })
		}
	}
}

func (j *job) loseBuilder() {
	checking := j.takeOver != nil
	j.process.After(builderPatience, func() {
		if !checking {
			j.end(depot.Built{}, fmt.Errorf("%w: it does not answer", depot.ErrBuilder))
		} else if j.takeOver != nil {
			j.fault = "it does not answer"
			j.takeOver()
		}
	})
}

// delegate sends a builder the releases that it lacks, and has it make a patch.
func (j *job) delegate(b *Builder, p *patch, work cost.Cost) {
	lacking, from := int64(0), (*release)(nil)
	for _, r := range append(slices.Clone(p.bases), p.target) {
		if !b.holds[r] && from != nil {
			lacking += r.newChunkBytes(from)
		} else if !b.holds[r] {
			lacking += r.size
		}
		from = r
	}
	j.process.After(takes(lacking, lanRate), func() {
		if j.ended {
			return
		} else if b.condition == Dead {
			j.loseBuilder()
			return
		}
		b.take(j, p)
		j.work(b.computer, work.Make, func() {
			if j.order.Made != nil {
				j.order.Made()
			}
			if checker := j.site.builders[j.order.Checker]; checker != nil && !j.order.Urgent {
				j.checkOn(checker, p, work.Apply, b.condition != Wrong)
			} else {
				j.check(p, work.Apply, b.condition != Wrong)
			}
		})
	})
}

// take gives a builder a job, and the releases of its patch.
func (b *Builder) take(j *job, p *patch) {
	for _, r := range append(slices.Clone(p.bases), p.target) {
		b.holds[r] = true
	}
	b.jobs = append(slices.DeleteFunc(b.jobs, func(other *job) bool { return other.ended || other.on != b.computer }), j)
}

// WatchBuilders implements depot.Ground.
func (d *Depot) WatchBuilders(addresses []string, tell func(string, depot.Computer)) {
	d.watched, d.tell = addresses, tell
	for _, address := range addresses {
		if b := d.site.builders[address]; b != nil {
			d.process.After(startup, func() { d.tellOf(b) })
		}
	}
}

func (d *Depot) tellOf(b *Builder) {
	if !slices.Contains(d.watched, b.address) {
		return
	}
	var has depot.Computer
	if b.condition != Dead {
		has = d.Computer()
		has.Checks = true
	}
	d.tell(b.address, has)
}
