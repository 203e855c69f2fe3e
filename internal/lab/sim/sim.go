// Package sim plays a scenario with the system's own protocol code, in one
// goroutine under virtual time. One seed gives one record.
package sim

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/world"
)

const (
	// setupTime is for preinstalling apps, before time zero.
	setupTime = 2 * time.Hour
	// afterglow is how long a run goes on once all is settled. It is longer than
	// the checker waits for a missing replica.
	afterglow = 20 * time.Minute
	// stride is how often the run looks at whether it is over.
	stride = time.Minute
)

// Options vary a run.
type Options struct {
	Seed     uint64
	Ambushes []Ambush
	Lies     []Lie
	// Rotations are in order of time.
	Rotations []Rotation
	// Plans, in order of time, replace the scenario's plan in what nodes are
	// told. They are installed with the first.
	Plans   []Replan
	Restore *Restore
	// Log gets the logs of the hosts that Logged accepts, or of all if that is nil.
	Log    io.Writer
	Logged func(host string) bool
}

// Outcome is a finished run.
type Outcome struct {
	*score.Result
	Events []record.Event
	// Faults are those played, ambushes included.
	Faults []scenario.Fault
	// Decisions are the ops added for halted apps.
	Decisions []scenario.Op
	Delays    []Delay
	Traffic   Traffic
	Forecasts Forecasts
	// Unsettled describes what was never shown settled.
	Unsettled []string
	Callbacks uint64
}

// run is one simulation.
type run struct {
	*fleet
	log      record.Log
	board    *play.Board
	started  int // app processes so far
	history  history
	decider  decider
	vouched  bool
	plans    planner
	restorer restorer
	etas     map[target]float64
	watch    watch
	scales   map[string]*scale // by relay

	faults    *play.Faults
	lies      []Lie
	played    []scenario.Fault
	calmAfter time.Duration // when the last fault ends, of those that do
}

// Run plays a scenario and checks its record. A panic in a node is an error.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (outcome *Outcome, err error) {
	r := newRun(s, options)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic on %v at %.3f s: %v\n%s", r.world.Running(), r.now().Seconds(), cause, debug.Stack())
		}
	}()
	r.build()
	if err := r.preinstall(); err != nil {
		return nil, err
	}
	r.rotate(s.Fleet, options.Rotations)
	r.replan(options.Plans)
	r.scheduleRestore(options.Restore)
	if err := r.play(ctx, options.Ambushes); err != nil {
		return nil, err
	}
	return r.finish(), nil
}

func newRun(s *scenario.Scenario, options Options) *run {
	w := world.NewEarly(options.Seed, setupTime)
	w.LogTo(options.Log, options.Logged)
	r := &run{
		fleet: newFleet(w, s, options.installedPlan(s), options.Seed), lies: options.Lies, scales: map[string]*scale{},
		watch:   watch{copies: map[sitePatch][]journey{}, received: map[contact.Node][]digest.Sum{}},
		decider: decider{halted: map[row]uint64{}, decided: map[row]uint64{}},
		history: newHistory(), etas: map[target]float64{},
	}
	r.spareKeys = uint32(len(options.Rotations))
	r.board = play.NewBoard(&r.log)
	return r
}

func (r *run) now() time.Duration { return r.world.Now() }

// witness records what an app did. Preinstalled ones count as started at zero.
func (r *run) witness(event record.Event) {
	event.T = max(0, event.T)
	r.log.Add(event)
}

func (r *run) play(ctx context.Context, ambushes []Ambush) error {
	operators := &play.Operators{Clock: r.world, Log: &r.log, Board: r.board, Submit: r.submit}
	operators.Play(r.scenario.Ops)
	r.playFaults(ambushes)

	end := r.scenario.End()
	for busy := r.now(); r.now() < min(end, busy+afterglow); {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.world.Run(min(stride, end-r.now()))
		r.vouch()
		if operators.Done() {
			r.decide(operators)
		}
		if !operators.Done() || !r.board.Settled() || r.plans.unsaved || r.restorer.stage != idle || r.now() < r.calmAfter+stride {
			busy = r.now()
		}
	}
	if r.scenario.Rough && r.check().Err() != nil {
		// A cluster that lost its log may still be putting right what the ground
		// showed as settled long ago.
		r.world.Run(end - r.now())
	}
	return nil
}

// check judges the run so far, with the ops and faults that were really played.
func (r *run) check() *score.Result {
	played := *r.scenario
	scenario.SortFaults(r.played)
	played.Ops, played.Faults = slices.Concat(played.Ops, r.decider.ops), r.played
	return score.Check(&played, r.events())
}

func (r *run) events() []record.Event {
	run := record.Event{Kind: record.Run, Mode: record.Simulated, Speed: 1, Seconds: record.Seconds(r.now())}
	return slices.Concat(r.log.Events(), []record.Event{run}, r.linkEvents())
}

func (r *run) finish() *Outcome {
	outcome := &Outcome{Result: r.check(), Events: r.events(), Faults: r.played, Decisions: r.decider.ops, Callbacks: r.world.Events()}
	outcome.Broken = append(outcome.Broken, r.history.check()...)
	outcome.Delays, outcome.Traffic = r.delays(outcome.Result), r.traffic()
	outcome.Forecasts = r.forecasts(outcome.Delays)
	outcome.Unsettled = r.unsettled()
	return outcome
}
