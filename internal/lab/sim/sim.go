// Package sim plays a scenario with the system's own protocol code, under virtual
// time. One seed gives one record, also when a wide fleet's sites play on several cores.
//
// It stands in for computers and people. It may read a node's state only to witness
// it, and tells a node nothing that a real one would not know.
package sim

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/usage"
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
	// mostCallbacks is many times what a run with commands takes. It ends one in which a node spins.
	mostCallbacks = 10_000_000
)

// Script is what a run plays beyond its scenario.
type Script struct {
	Seed     uint64
	Ambushes []Ambush
	Lies     []Lie
	// Rotations are in order of time.
	Rotations []Rotation
	Rekeyings []Rekeying `json:",omitempty"`
	// Plans, in order of time, replace the scenario's plan in what nodes are
	// told. They are installed with the first.
	Plans     []Replan
	Restore   *Restore
	Holds     []Hold
	Journeys  []Journey
	Upgrades  []Upgrade
	Copies    []Copy
	Flips     []Flip     `json:",omitempty"`
	Overrides []Override `json:",omitempty"`
	Growths   []Growth   `json:",omitempty"`
	Jobs      []Job      `json:",omitempty"`
	Fetches   []Fetch    `json:",omitempty"`
	Outboxes  []Outbox   `json:",omitempty"`
	// Commands are in order of time. Near says that every link towards a cluster is always open.
	Commands []usage.Command `json:",omitempty"`
	Near     bool            `json:",omitempty"`
	// AsWide has the fleet booked as a wide one is: in the smallest regions, and off the loop.
	AsWide bool `json:",omitempty"`
	// Rescues lets a crew override keepers of its own accord.
	Rescues    bool       `json:",omitempty"`
	Workshop   *Workshop  `json:",omitempty"`
	Rush       *Rush      `json:",omitempty"`
	NeverAhead NeverAhead `json:",omitempty"`
	// Offers are for the apps of Commands.
	Offers  []scenario.Offer `json:",omitempty"`
	Regions *Regions         `json:",omitempty"`
	// Grants, if set, are the terms of a provider that grants what `contacts wanted` asks for. The script may then have no Plans.
	Grants *wanted.Terms `json:",omitempty"`
	// Standbys, if set, replaces the scenario's.
	Standbys map[string]int `json:",omitempty"`
}

// Options vary a run.
type Options struct {
	Script
	// Log gets the logs of the hosts that Logged accepts, or of all if that is nil.
	Log    io.Writer
	Logged func(host string) bool
	// NominalCosts is simdepot.Catalog.Nominal.
	NominalCosts bool
	// Apart plays a small fleet's sites on several cores, as a wide one's are. It is off because few sites
	// are seldom busy at once; tests set it. See journal/wide-simulation.md.
	Apart bool
	// Hashed asks for the outcome's Hashes.
	Hashed bool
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
	// Kept has an entry for each whole day.
	Kept []Kept
	// Unsettled describes what was never shown settled.
	Unsettled []string
	Callbacks uint64
	Programs  score.Programs
	// Usage is nil unless the script has commands.
	Usage *usage.Log
	// Hashes is zero unless the options ask for it.
	Hashes Hashes
}

// run is one simulation.
type run struct {
	crashes   []crash
	printouts []printout
	// tampered is set if the script harms or replaces nodes in ways that are not among the faults.
	tampered bool
	*fleet
	log           record.Log
	board         *play.Board
	started       int // app processes so far
	history       history
	rosters       map[seenRoster]bool
	outcomes      []record.Event
	kept          []Kept
	decider       decider
	groundWaits   bool
	boards        boards
	ledgersDiffer bool
	rescues       bool
	rescued       time.Duration // when the crews last looked
	vouched       bool
	// doubted is the time of the last vouching that may have lost commands, or zero.
	doubted time.Duration
	// owesResume is set from a vouching until `keys resume`. Only then may the ground refuse secrets.
	owesResume     bool
	unfinished     int // people's tasks, which are being retried
	plans          replanner
	provider       *provider
	restorer       restorer
	upgrades       upgrades
	etas, cautious map[opTarget]float64
	watch          watch
	storage        map[string]*weighedBlobs // by relay

	// parts has the runs of sites that play apart, and ordered lists them. idPrefix keeps their processes' ids distinct.
	parts    map[string]*run
	ordered  []*run
	idPrefix string
	// keptEntries is a part's cluster.Config.KeptEntries.
	keptEntries uint64

	// grown has when each small cluster that has begun to grow has its three controllers, and images those that were put back unannounced.
	grown  map[string]time.Duration
	images []*image

	// commanded is set if the script has commands. commander gives them from time zero on.
	commanded, near bool
	// reserving is set if any of them reserves something. Only then do machines offer anything.
	reserving bool
	commander *commander

	jobs        score.Jobs
	plannedJobs []Job
	fetchers    []*fetcher
	snapshots   map[uint64][]snapshot // by request
	// crewHeld has the clusters that get a hold.
	crewHeld []string
	// resubmitted has the new request id of each purge that was refused for a fetch.
	resubmitted map[*scenario.Op]string
	hotfixes    hotfixes
	// findings are those of the simulator's own checks.
	findings []score.Finding

	neverAhead  NeverAhead
	aheadFailed bool
	pipeline    *pipeline
	locksmith   *locksmith

	// files, if a test sets it, replaces every machine's.
	files agent.DataFiles

	faults    *play.Faults
	lies      []Lie
	played    []scenario.Fault
	naming    sync.Mutex    // guards nameLeader, which parts call
	over      bool          // so that no further fault begins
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
	r.schedule(options.Script)
	if err := r.play(ctx, options.Ambushes); err != nil {
		return nil, err
	}
	outcome = r.finish()
	if options.Hashed {
		outcome.Hashes = hashesOf(r, outcome.Events)
	}
	return outcome, nil
}

// schedule sets the people going, and the flips.
func (r *run) schedule(script Script) {
	r.rotate(r.scenario.Fleet, script.Rotations)
	r.locksmith.play(script.Rekeyings)
	r.replan(script.Plans)
	if script.Grants != nil {
		r.provider = &provider{run: r, terms: *script.Grants, granted: r.scenario}
	}
	r.scheduleRestore(script.Restore)
	r.playReplacements()
	if script.Rush != nil {
		r.world.At(script.Rush.At, (&rusher{run: r, Rush: *script.Rush}).begin)
	}
	r.playUpgrades()
	r.playFlips(script.Flips)
	r.tampered = len(script.Flips)+len(script.Copies)+len(script.Growths) > 0
	r.playJobs()
	r.pipeline = playOffers(r, slices.Concat(r.scenario.Offers, script.Offers))
	r.playCommands(script.Commands)
	for _, fetch := range script.Fetches {
		r.fetch(fetch)
	}
	for _, box := range script.Outboxes {
		r.ship(box)
	}
	for _, override := range script.Overrides {
		r.override(override)
	}
	for _, growth := range script.Growths {
		r.grow(growth)
	}
	for _, hold := range script.Holds {
		r.hold(hold)
	}
	for _, journey := range script.Journeys {
		r.carry(journey)
	}
	for _, c := range script.Copies {
		r.copySite(c)
	}
}

func newRun(s *scenario.Scenario, options Options) *run {
	if options.Standbys != nil {
		s = new(*s)
		s.Standbys = options.Standbys
	}
	s = options.NeverAhead.replace(options.Workshop.replace(s))
	w := world.NewEarly(options.Seed, setupTime)
	w.LogTo(options.Log, options.Logged)
	r := newWitnesses(newFleet(w, s, options.installedPlan(s), options.Seed))
	r.lies = options.Lies
	r.upgrades, r.plannedJobs = upgrades{planned: options.Upgrades}, options.Jobs
	r.catalog, r.snapshots = simdepot.NewCatalog(withScriptApps(s, options.Script)), map[uint64][]snapshot{}
	r.catalog.Nominal, r.workshop = options.NominalCosts, options.Workshop
	r.catalog.SmallParts = r.workshop != nil && r.workshop.SmallParts
	if r.workshop != nil {
		r.catalog.Lenders = r.workshop.Lenders
	}
	r.rescues, r.commanded, r.near = options.Rescues, len(options.Commands) > 0, options.Near
	r.reserving = slices.ContainsFunc(options.Commands, func(c usage.Command) bool { return c.Settings.GPUs+c.Settings.Memory > 0 })
	r.spareKeys, r.asWide = spareKeys(options.Rotations), options.AsWide
	r.locksmith = newLocksmith(r, options.Script)
	r.neverAhead, r.regions = options.NeverAhead, options.Regions
	r.board = play.NewBoard(&r.log)
	if ahead := lookahead(s, options); ahead > 0 {
		r.playApart(ahead)
	}
	return r
}

// newWitnesses is a run that has seen nothing yet.
func newWitnesses(f *fleet) *run {
	return &run{
		fleet: f, storage: map[string]*weighedBlobs{},
		watch:   watch{copies: map[sitePatch][]passage{}, received: map[contact.Node][]digest.Sum{}},
		decider: decider{halted: map[row]uint64{}, decided: map[row]uint64{}, skipped: map[row]uint64{}},
		history: newHistory(), rosters: map[seenRoster]bool{}, etas: map[opTarget]float64{}, cautious: map[opTarget]float64{},
		hotfixes:    newHotfixes(),
		resubmitted: map[*scenario.Op]string{}, grown: map[string]time.Duration{},
	}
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
		if err := r.provider.attend(); err != nil {
			return err
		}
		r.vouch()
		r.rescue()
		r.lookAtImages()
		r.compareLedgers()
		r.checkAhead()
		r.noteKept()
		if r.commanded {
			r.commander.watchCommands()
		}
		if r.commanded && r.world.Events() > mostCallbacks {
			return fmt.Errorf("the fleet does not come to rest: it has run %d callbacks by %.0f s", r.world.Events(), r.now().Seconds())
		}
		if operators.Done() {
			r.decide(operators)
		}
		if !operators.Done() || r.busy() {
			busy = r.now()
		}
	}
	r.over = true
	if !r.scenario.Rough || r.commanded {
		return nil
	}
	r.readOutcomes()
	if r.check().Err() != nil || len(unnoticedImages(r)) > 0 {
		// A cluster that lost its log may still be putting right what the ground
		// showed as settled long ago, or be waiting for its crew.
		watchUntil := func(t time.Duration) {
			for r.now() < t {
				r.world.Run(min(time.Hour, t-r.now()))
				r.lookAtImages()
			}
		}
		watchUntil(min(end, r.calmAfter+rescueAfter))
		r.rescue()
		watchUntil(end)
		r.readOutcomes()
	}
	return nil
}

// busy reports whether anything has yet to settle, or a fault to end.
func (r *run) busy() bool {
	return r.upgrading() || len(r.jobsSoFar().Unfinished()) > 0 || !r.board.Settled() ||
		r.plans.unsaved || r.unfinished > 0 || r.restorer.stage != idle || r.now() < r.calmAfter+stride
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
	return r.witnessed(r.leftData(), r.outcomes, []record.Event{run}, r.linkEvents())
}

func (r *run) finish() *Outcome {
	r.gather()
	r.checkFetches()
	r.checkOutboxes()
	r.findings = append(r.findings, unnoticedImages(r)...)
	r.checkShares()
	r.locksmith.check()
	r.checkHealed()
	r.checkLogbooks()
	outcome := &Outcome{Result: r.check(), Events: r.events(), Faults: r.played, Decisions: r.decider.ops, Callbacks: r.world.Events()}
	r.history.forget(outcome.Lost)
	r.history.forgetUnanswered(outcome.LostAt)
	outcome.Programs = r.programs()
	outcome.Broken = slices.Concat(outcome.Broken, r.history.check(), score.CheckPrograms(outcome.Programs), score.CheckJobs(r.jobsSoFar()), r.findings)
	if r.commanded {
		outcome.Broken, outcome.Usage = append(outcome.Broken, r.commander.verdict()...), r.commander.soFar()
	}
	outcome.Delays, outcome.Traffic, outcome.Kept = r.delays(outcome.Result), r.traffic(), r.kept
	outcome.Forecasts = r.forecasts(outcome.Delays)
	outcome.Unsettled = r.unsettled()
	return outcome
}
