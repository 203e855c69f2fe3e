package usage

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// checkStarts checks that each process is of its generation's own version, or of one that was good here.
func (p *placement) checkStarts() {
	for _, process := range p.processes {
		in := p.intent(process.Generation)
		switch {
		case process.Flaw != "":
			p.broke(score.Whole, process.From, "%v started with %s", process, process.Flaw)
		case in == nil:
			p.broke(score.Saved, process.From, "%v started, which was never saved for this cluster", process)
		case in.origin != nil && in.origin.Version == process.Version:
		case !p.mayBeGood(process.Version, process.From) && p.predecessor(process) == nil && !p.displaced(process) && !resumed(p, in, process):
			p.broke(score.Whole, process.From, "%v started, which is neither intended nor was ever good", process)
		}
	}
}

// displaced reports whether a process is of a rollout that its own generation has only just
// displaced, and before that has settled. The order may have reached its machine just before that.
func (p *placement) displaced(process *Process) bool {
	begun := p.firstShown(func(s message.AppStatus) bool { return s.Generation >= process.Generation })
	settled := p.firstShown(func(s message.AppStatus) bool { return s.Generation >= process.Generation && s.State.Settled() })
	justBefore := process.From < begun+orderTime || p.startedLate(process)
	return justBefore && process.From < settled && slices.ContainsFunc(p.intents, func(in *intent) bool {
		brought := in.Generation < process.Generation && in.origin != nil && in.origin.Version == process.Version
		return brought && in.Staged == 0 && in.wave <= 1 && p.outcome(in.Generation).State != api.StateFailed
	})
}

// resumed reports whether a process is of a return that was left to the cluster, and of the deploy that was still rolling out
// there, since the one that is undone never began.
func resumed(p *placement, back *intent, process *Process) bool {
	if back.origin != nil || back.LastGood || back.Verb != Rollback && back.Verb != Cancel {
		return false
	}
	earlier := only(p.intents, func(in *intent) bool { return in.Generation < back.Generation })
	begun := only(earlier, func(in *intent) bool { return p.began(in) != Never })
	if len(begun) == 0 {
		return false
	}
	last := begun[len(begun)-1]
	return last != earlier[len(earlier)-1] && last.Verb == Deploy && last.Version == process.Version && !turnedBack(p, last)
}

// worked reports whether a version's command had been healthy here, or had succeeded, by some time.
func (p *placement) worked(version int, by time.Duration) bool {
	return slices.ContainsFunc(p.processes, func(process *Process) bool {
		isHook := process.Once && !p.settingsOf(process).Job
		return process.Version == version && process.Good <= by && !isHook
	})
}

// mayBeGood is worked, but a schedule needs only to have been set.
func (p *placement) mayBeGood(version int, by time.Duration) bool {
	return p.worked(version, by) || slices.ContainsFunc(p.deploysOf(version), func(in *intent) bool { return in.settings.Every > 0 })
}

// predecessor is the instance that a process only starts again, after a crash or a boot.
func (p *placement) predecessor(process *Process) (last *Process) {
	for _, earlier := range p.processes {
		if earlier == process {
			break
		}
		// An old disk brings back any version that the machine once had.
		sameVersion := earlier.Version == process.Version
		if earlier.Machine == process.Machine && !earlier.Once && (sameVersion || !p.suffered(process.Machine, earlier.From, process.From, scenario.StaleDisk)) {
			last = earlier
		}
	}
	if process.Once || last == nil || last.Version != process.Version {
		return nil
	}
	return last
}

func (p *placement) checkOrder() {
	for i, process := range p.processes {
		scheduled := process.Once && p.settingsOf(process).Every > 0
		for _, earlier := range p.processes[:i] {
			switch {
			case !process.Once:
			case earlier.Once && earlier.runsAt(process.From) && !p.mayBeGivenUp(earlier, process.From):
				p.broke(score.Ordered, process.From, "%v began while %v ran", process, earlier)
			case scheduled:
			case earlier.Once && earlier.Generation == process.Generation && earlier.Version == process.Version:
				p.broke(score.Ordered, process.From, "%v ran twice", process)
			case earlier.Generation > process.Generation && !p.mayBeGivenUp(process, process.From):
				p.broke(score.Ordered, process.From, "%v ran after generation %d had acted", process, earlier.Generation)
			}
		}
		passed := p.firstShown(func(s message.AppStatus) bool { return s.Generation > process.Generation && s.State.Settled() })
		if passed < process.From && !p.startedLate(process) {
			p.broke(score.Ordered, process.From, "%v started after a newer generation had settled", process)
		}
	}
}

// mayBeGivenUp reports whether the cluster may rightly have stopped waiting for a process by some time.
func (p *placement) mayBeGivenUp(process *Process, by time.Duration) bool {
	return p.mayHaveRetired(process.Machine, process.From, by) || p.mayHaveForgotten(process.From, by)
}

// startedLate reports whether a process's machine may have stood still between its permit and its start.
func (p *placement) startedLate(process *Process) bool {
	return p.suffered(process.Machine, process.From-lookEvery, process.From, scenario.Pause, scenario.SlowDisk, scenario.FillDisk)
}

// checkOutcomes checks the ground's history, by which `wait` succeeds or fails.
func (p *placement) checkOutcomes() {
	for _, in := range p.intents {
		waived := slices.ContainsFunc(p.intents, func(later *intent) bool { return later.Generation > in.Generation && later.Abandon }) ||
			slices.ContainsFunc(p.given(Never, Waive), func(g *Given) bool { return g.Generation > in.Generation })
		switch outcome := p.outcome(in.Generation); {
		case outcome.State == api.StateSuperseded && in.Required && !waived:
			p.broke(score.Ordered, p.log.Now, "required generation %d was skipped", in.Generation)
		case outcome.State == api.StateSuperseded && p.shownAs(in, message.Running) != Never && !p.mayHaveForgotten(in.From, p.log.Now):
			p.broke(score.Honest, p.log.Now, "history calls generation %d superseded, but it ran", in.Generation)
		case outcome.State == api.StateRemoved && !in.mayRemove(), outcome.State == api.StateRunning && in.Verb == Remove:
			p.broke(score.Honest, p.log.Now, "history says that the %s of generation %d is %s", in.Verb, in.Generation, outcome.State)
		case in.origin == nil:
		case (outcome.State == api.StateRunning || outcome.State == api.StateReplaced) && in.Verb == Deploy && !p.mayBeGood(in.Version, p.log.Now):
			p.broke(score.Honest, p.log.Now, "history says that generation %d is running, which never worked", in.Generation)
		case outcome.State == api.StateFailed && !p.mayFail(in) && !p.mayFollow(in):
			p.broke(score.Honest, p.log.Now, "generation %d failed with no cause: %s", in.Generation, outcome.Reason)
		}
	}
}

func (p *placement) shownAs(in *intent, state message.State) time.Duration {
	return p.firstShown(func(s message.AppStatus) bool { return s.Generation == in.Generation && s.State == state })
}

func (p *placement) mayFail(in *intent) bool {
	settings := in.origin.settings
	over := min(p.log.Now, p.shownAs(in, message.Failed))
	flawed := !settings.works() || p.showedLateFlaw(in.origin, over) || settings.Hook == Fails || p.tainted(in.origin.Version, over)
	// A stateful replica keeps its machine, which may lack the label or the port.
	misplaced := settings.Stateful && (settings.Zone != "" || settings.Port != 0 || p.mayBeCrowdedOut(settings) || settings.GPUs > 0 || len(p.site.given(over, Retire)) > 0)
	// Only odd machines have Kubernetes, so a site of one has none.
	lone := slices.ContainsFunc(p.looksAround(in.From, over), func(l Look) bool { return l.Report.Machines == 1 })
	unequipped := settings.Kubernetes && (lone || len(p.site.given(over, Retire)) > 0)
	// A restored ground may have chosen the wrong release to go back to.
	guessed := in.Verb != Deploy && in.To >= p.log.Restored && slices.ContainsFunc(p.intents, func(other *intent) bool { return p.lost(other.Given) })
	// A hook whose machine was retired, or that a cluster may have run and forgotten, has an unknown outcome.
	unknown := (settings.Job || settings.Hook != "") && (p.mayHaveForgotten(in.From, over) || len(p.site.given(over, Retire)) > 0 || p.changedEpoch(in.From, over))
	reverted := slices.ContainsFunc(p.given(over, Revert), func(g *Given) bool { return g.To >= in.From })
	return flawed || misplaced || unequipped || guessed || unknown || reverted || p.disturbed(in.From, over)
}

// changedEpoch reports whether the cluster's epoch changed in some time.
func (s *site) changedEpoch(from, to time.Duration) bool {
	looks := s.looksAround(from, to)
	if len(looks) > 0 && looks[0].From > from { // nobody had looked yet
		return looks[len(looks)-1].Report.Epoch > replica.FirstEpoch
	}
	return len(looks) == 0 || looks[0].Report.Epoch != looks[len(looks)-1].Report.Epoch
}
