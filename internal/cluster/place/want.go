package place

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// secondChance is how long a surplus instance of an unproven version, as a power
// cut can leave, has to prove it.
const secondChance = 30 * time.Second

// Plan is what should run where.
type Plan struct {
	Places []Place
	Budget Budget
	// HookSeat is where the generation's hook can run now, or nil.
	HookSeat *Slot
	// Fallback is app.Serving, while it may start on further machines.
	Fallback *order.Version
	// FallbackNeedsHomes is View.NeedsHomes for it. While the target takes machines, it gets no
	// new home: clearing one for it would stop the target there, over and over.
	FallbackNeedsHomes bool
	// Job is the version whose schedule is in force, if Runner is ready to run it.
	Job    *order.Version
	Runner *Slot
	// Reached is what the record should now take up.
	Reached Milestone
	Reason  Reason
	// WakeAt is when the plan may change with no news, or 0.
	WakeAt time.Duration

	isRound bool
}

// Milestone is a step of a rollout that is recorded before anything follows from it.
type Milestone uint8

// The milestones.
const (
	// Ready is that a machine can start a version which has yet to run anywhere.
	Ready Milestone = iota + 1
	// Passed is that a machine has proven the version.
	Passed
	// Done is that the instances are as near the target as they will get.
	Done
)

// pace is how many of its seats the target may take.
type pace uint8

const (
	// paused is none that it has not already.
	paused pace = iota
	// onTrial is maxUnavailable of them, until one has proven it.
	onTrial
	// free is all of them.
	free
)

// draft is a Plan in the making.
type draft struct {
	*View
	Plan
	slots  []*Slot
	target *order.Version
	// seats are the machines that the target has or will get, best first. short is true if it has more replicas.
	seats []*Slot
	short bool
	pace  pace
	// crowdedOut is as costsReplica had it.
	crowdedOut bool
	// healing is true if the Fallback has a seat, so that it can make up for other instances.
	healing bool
	// hurried is as GoesBack has it.
	hurried bool
	// left is as leftVersions has it.
	left []*order.Version
	// placed has, for each machine, one more than its index in Places, or 0.
	placed []int32
}

// Want says what each machine in reach should have. The target takes as many of its seats
// as its pace allows. While that is not all, the last good version makes up its own count
// of replicas. Any other instance stays for as long as nothing has taken its place.
func Want(v View) Plan {
	v.Clock = &Clock{Now: v.Now, Speed: v.Speed}
	d := &draft{View: &v, slots: v.Present(), target: v.Record.Target(), placed: make([]int32, len(v.Machines))}
	d.Places = make([]Place, 0, len(d.slots))
	if v.Record.SeeksMachines() {
		d.seats, d.short = v.chooseSeats(d.target, d.slots)
		if d.costsReplica() || d.awaitsGroupsRoom() != "" {
			d.seats, d.crowdedOut = nil, true
		}
	}
	d.Budget.Enough = d.enough(d.target, d.seats)
	switch d.pace = d.choosePace(); {
	case d.pace == paused:
		d.prepare()
	case d.target == nil:
		d.reach(Done, true)
	case !d.target.Spec.IsService():
		d.installJob()
	default:
		d.advance()
	}
	if d.pace != free && v.Record.Phase.Undecided() {
		d.fallBack()
		d.FallbackNeedsHomes = d.Fallback != nil && d.pace == paused
	}
	d.placeOthers()
	for at, p := range d.Places {
		d.Places[at].Stake = d.stake(v.slot(p.Machine))
	}
	d.Reason = d.reason()
	d.isRound = d.onlyTakesTurns()
	d.WakeAt = v.NextChange
	return d.Plan
}

func (d *draft) choosePace() pace {
	r := d.Record
	switch {
	case r.Phase == app.Held, r.Phase == app.Hooking, slices.Contains(d.Waiting, d.target), d.Untimely != "":
		return paused
	case r.Phase == app.Removing && d.OnHold():
		return paused
	case r.Phase != app.Rolling:
		return free
	case d.OnHold() && !d.rolledOut(), r.SeeksMachines() && len(d.seats) == 0:
		return paused
	case !d.target.Spec.IsService():
		return free
	case app.NothingChanged(r):
		return paused
	}
	replacesService := r.Good != nil && r.Good.Spec.IsService() && r.Good.ID != d.target.ID
	if replacesService && !r.Passed || d.suspected() {
		return onTrial
	}
	return free
}

// rolledOut reports whether a rollout has proven every replica, and has nothing left to
// start or stop. If the crew's hold kept it from ending, each replica that is lost
// would come back with the release before, however long the new one had served.
func (d *draft) rolledOut() bool {
	return len(d.seats) > 0 && !d.short && d.onlyProven()
}

// seatsProven reports whether the target is proven on all its seats.
func (d *draft) seatsProven() bool {
	return !slices.ContainsFunc(d.seats, func(s *Slot) bool { return !s.proves(d.target) })
}

// onlyProven is seatsProven with no instance besides.
func (d *draft) onlyProven() bool {
	return d.seatsProven() && count(d.slots, (*Slot).occupied) == len(d.seats)
}

// place is a machine's entry in the plan. It is valid until another is added.
func (d *draft) place(s *Slot) *Place {
	if d.placed[s.Machine] == 0 {
		d.Places = append(d.Places, Place{Machine: s.Machine})
		d.placed[s.Machine] = int32(len(d.Places))
	}
	return &d.Places[d.placed[s.Machine]-1]
}

// taken reports whether the plan has given a slot something to run.
func (d *draft) taken(s *Slot) bool {
	return d.placed[s.Machine] != 0 && d.place(s).Run != nil
}

// reach notes the first milestone that a generation in progress has come to.
func (d *draft) reach(milestone Milestone, reached bool) {
	if reached && d.Record.Phase.InProgress() {
		d.Reached = cmp.Or(d.Reached, milestone)
	}
}

// preparing reports whether a paused target, or its hook, waits only for a machine to be ready.
func (d *draft) preparing() bool {
	return !d.OnHold() && d.Record.Hook == nil && !slices.Contains(d.Waiting, d.target) && d.Untimely == ""
}

// prepare has the seats of such a target get its release.
func (d *draft) prepare() {
	if !d.preparing() {
		return
	}
	for _, s := range d.seats {
		d.place(s).Next = d.target
		d.reach(Ready, d.Record.Phase == app.Rolling && (s.Version == d.target.ID || s.has(d.target)))
	}
	if d.Record.Phase == app.Hooking && !d.InDoubt {
		d.HookSeat = d.hookSeat(d.seats)
	}
}

// advance gives a service its turns.
func (d *draft) advance() {
	r, target, seats := d.Record, d.target, d.seats
	d.hurried = d.GoesBack(d.slots)
	away := d.restarting(target)
	batch := d.atOnce(len(seats) + away)
	// A replica whose machine has only just left, or been retired, has no seat, and is unavailable all the same.
	absent := max(away+d.awaited(target, d.slots), d.unreplaced(target, seats)) + d.homesRebooting(target) + d.leavingHome(target)
	d.Budget.Available = len(seats) + absent - batch
	if target.Spec.Runtime == spec.Self {
		// An agent that cannot run a program is up on its last one, and must not keep the others from it.
		d.Budget.Available -= count(d.slots, func(s *Slot) bool { return s.fails(target) && s.Phase < order.Healthy })
	}
	passed := slices.ContainsFunc(d.slots, d.passes)
	turns := d.turns(batch, away, passed)
	if d.suspected() {
		seats = d.returnedSeats(target, d.slots)
		turns = len(seats)
	}
	for turn, s := range d.inTurn(seats) {
		has := s.Version == target.ID
		restartHeld := !has && s.Up() && d.OnHold() && d.isOf(s, target) && !d.hasFailedFiles(s)
		if turn < turns && !restartHeld || has && d.mayOverstay(s) {
			p := d.place(s)
			// An instance that can stay counts only once its machine has answered.
			p.Run, p.Adopt = target, has && s.Generation < r.Generation
		} else {
			d.place(s).Next = target
		}
	}
	d.reach(Passed, d.pace == onTrial && passed)
	d.reach(Done, r.Phase == app.Reverting && d.revertBlocked())
	d.reach(Done, away == 0 && d.arrived())
}

// atOnce is how many of some replicas are replaced together. While any instance must stop
// before its successor can start, as a stateful one must, maxUnavailable bounds a surge too.
func (d *draft) atOnce(replicas int) int {
	rollout := d.target.Spec.Rollout
	batch := rollout.Batch(replicas)
	stopsFirst := func(s *Slot) bool {
		return s.occupied() && s.Version != d.target.ID && !order.Overlaps(s.Detail, d.target)
	}
	if rollout.MaxSurge != 0 && slices.ContainsFunc(d.slots, stopsFirst) {
		rollout.MaxSurge = 0
	}
	return min(batch, rollout.Batch(replicas))
}

// turns is how many seats may have the target. A machine that has just left keeps its turn.
func (d *draft) turns(batch, away int, passed bool) int {
	turns := len(d.seats)
	if d.pace == onTrial {
		turns = batch - away
	} else if !passed && !d.short {
		turns -= away
	}
	// Even a first upgrade of Lodestar takes an agent down, although its slot was empty.
	if d.target.Spec.Runtime == spec.Self && d.Record.Phase == app.Rolling {
		turns = min(turns, batch-away+count(d.seats, d.passes))
	}
	return turns
}

// inTurn orders seats by how little is lost in giving them the target.
func (d *draft) inTurn(seats []*Slot) []*Slot {
	loss := func(s *Slot) int {
		switch {
		case s.Version == d.target.ID:
			return 0
		case s.Phase == order.Idle && !s.LosesStandIn(d.target):
			return 1
		case !s.Up() && !s.LosesStandIn(d.target): // it may only just have started, and be all that is left
			return 2
		case !d.isTrusted(s) && s.problem() == "": // it keeps its turn while it fetches, or a race would decide
			return 3
		case !s.has(d.target):
			return 6
		case s.Version != app.IDOf(app.Serving(d.Record)): // a displaced rollout left it
			return 4
		}
		return 5
	}
	losses := make([]int, len(d.Machines))
	for _, s := range seats {
		losses[s.Machine] = loss(s)
	}
	seats = slices.Clone(seats)
	slices.SortStableFunc(seats, func(x, y *Slot) int { return losses[x.Machine] - losses[y.Machine] })
	return seats
}

// mayOverstay reports whether a seat keeps the target although it has no turn.
func (d *draft) mayOverstay(s *Slot) bool {
	return d.pace == free || s.Up() || s.Ran && !d.passed(s.Ordered, secondChance)
}

// arrived reports whether only the target runs, proven, and every machine has confirmed its orders.
func (d *draft) arrived() bool {
	unconfirmed := func(s *Slot) bool {
		if s.occupied() {
			return s.Clearing || !s.Acknowledged() || s.Generation < d.Record.Generation
		}
		return s.Clearing || s.Busy && !s.PurgeFailed && d.Stopping(s)
	}
	if !d.Record.Phase.InProgress() || !d.onlyProven() || slices.ContainsFunc(d.slots, unconfirmed) {
		return false
	}
	return !d.short || d.absencesCertain()
}

// revertBlocked reports whether the last good version fails too, is lost, or needs an app that
// runs nowhere. That is then the generation's outcome, and the revert goes on where it can.
func (d *draft) revertBlocked() bool {
	lost := stuck(d.slots) != "" && d.passed(d.Progressed, d.Grace())
	return Failing(d.slots, d.target) != nil || lost || d.awaitedNeed().Stuck
}

// passes reports whether a slot has the target, and the next may get it.
func (d *draft) passes(s *Slot) bool {
	healthy := s.Version == d.target.ID && s.Phase == order.Healthy
	// In a surge the old instance then has as long again to leave.
	brief := order.BriefProof * time.Duration(1+oneIf(d.target.Spec.Rollout.MaxSurge != 0))
	return s.proves(d.target) || healthy && d.hurried && d.passed(s.HealthySince, brief)
}

// GoesBack reports whether a rollback or a revert returns to a version that has served here.
// Waiting out minHealthy for each replica would only keep the bad one running. An agent
// that has yet to prove Lodestar's own program may still restart, so that is not hurried.
func (a *App) GoesBack(present []*Slot) bool {
	r, target := a.Record, a.Record.Target()
	if target == nil || time.Duration(target.Spec.Rollout.MinHealthy) <= order.BriefProof || target.Spec.Runtime == spec.Self {
		return false
	}
	if r.Phase.TurnedBack() {
		return slices.ContainsFunc(present, func(s *Slot) bool {
			failedStandsIn := s.HasStandIn() && (r.Phase == app.Reverting || s.Outgoing.Version == app.IDOf(r.Version))
			return failedStandsIn || s.occupied() && !a.isOf(s, target)
		})
	}
	return r.Phase == app.Rolling && r.Rollback && r.HasServed(target)
}

// installJob ends the service that a job may replace, and gets a machine ready for a schedule.
func (d *draft) installJob() {
	if slices.ContainsFunc(d.slots, (*Slot).inUse) {
		return
	}
	scheduled := app.Scheduled(d.target)
	if scheduled {
		d.schedule(d.target, d.seats)
	}
	d.reach(Done, d.Runner != nil || !scheduled || d.Record.Phase == app.Reverting)
}

func (d *draft) schedule(job *order.Version, seats []*Slot) {
	for _, s := range seats {
		d.place(s).Next = job
		if s.has(job) {
			d.Job, d.Runner = job, s
		}
	}
}
