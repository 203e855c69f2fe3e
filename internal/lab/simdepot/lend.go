package simdepot

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/depot/cost"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
)

// This is package lend, for machines that are as large as a controller and whose apps leave their cores idle.
const (
	// errandStart is a decoder's start, and silence how long a controller waits for a machine that has gone.
	errandStart, silence = 100 * time.Millisecond, 3 * time.Second
	// handlingRate is the bytes that a controller reads, hashes, sends, receives and stores in a processor second.
	handlingRate = 250e6
	// mostLenders is how many machines a controller considers.
	mostLenders = 16
)

// Borrow implements depot.Borrower.
func (d *Depot) Borrow(terms depot.Terms) { d.terms = terms }

// lenders lists the idle machines that may decode a patch.
func (a *application) lenders() (idle []*Depot) {
	d, found := a.depot, 0
	releases := append([]digest.Short{a.target}, a.patch.Bases...)
	for _, index := range a.terms.Machines {
		if found == mostLenders || lan.MostControllers+index >= len(d.site.members) {
			continue
		}
		machine := d.site.members[lan.MostControllers+index]
		if !d.reaches(machine) || !a.terms.Allow(machine.Labels, releases...) {
			continue
		}
		found++
		if machine.lentUntil <= machine.process.Elapsed() {
			idle = append(idle, machine)
		}
	}
	return idle
}

// conditionOf is how a machine of d's site decodes.
func conditionOf(d, machine *Depot) Condition {
	if len(d.Lenders) == 0 {
		return Sound
	}
	return d.Lenders[(slices.Index(d.site.members, machine)-lan.MostControllers)%len(d.Lenders)]
}

// spread does some of a patch's work, in errands that each fill a computer. The controller keeps one if it is free, and any that no machine takes.
func (a *application) spread(work cost.Task, crossing int64, done func()) {
	d, own := a.depot, a.depot.applying()
	cores := float64(cmp.Or(d.computers.ControllerCores, cost.ControllerCores))
	work.Width = max(work.Width, 1)
	count := math.Ceil(work.Width / cores)
	if a.patch.target.kind == scenario.Binary && len(a.patch.bases) > 0 { // a changed program is one unit, however large
		count = 1
	}
	var lenders []*Depot
	if !d.Nominal && work.Seconds > 2*takes(crossing, lanRate).Seconds()+count*errandStart.Seconds() {
		lenders = a.lenders()
	}
	urgent := d.hurried[a.target]
	wanted := int(count)
	if !slices.ContainsFunc(own.tasks, func(t *task) bool { return t.urgent || !urgent }) {
		wanted--
	}
	lenders = lenders[:min(len(lenders), wanted)]

	pending := 1 + len(lenders)
	finish := func() {
		pending--
		if pending == 0 {
			done()
		}
	}
	runHere := func(work cost.Task) { a.tasks = append(a.tasks, own.run(work, d.hurried[a.target], finish)) }
	errand := cost.Task{Seconds: work.Seconds / count, Width: work.Width / count, Memory: work.Memory / int64(count)}
	for i, machine := range lenders {
		// They share the controller's line.
		lasts := errandStart + takes(crossing*int64(i+1)/int64(count), lanRate) + errand.On(int(cores))
		condition := conditionOf(d, machine)
		switch condition {
		case Dead:
			lasts = errandStart
		case Slow:
			lasts += lasts / 2 // it is late by then
		case Sound, Wrong:
		}
		machine.lentUntil = machine.process.Elapsed() + lasts
		d.process.After(lasts, func() {
			if d.reaches(machine) && condition == Sound {
				finish()
				return
			}
			d.process.After(silence, func() {
				if slices.Contains(d.applies, a) {
					runHere(errand)
				}
			})
		})
	}
	if lent := float64(len(lenders)); lent > 0 {
		kept := count - lent
		work = cost.Task{Seconds: kept*errand.Seconds + lent/count*float64(crossing)/handlingRate, Width: kept * errand.Width, Memory: int64(kept) * errand.Memory}
	}
	runHere(work)
}
