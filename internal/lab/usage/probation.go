package usage

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/score"
	"lodestar/internal/protocol/message"
)

// Onset is how long an instance that Leaks or Errs runs well.
const Onset = 20 * time.Minute

// verdictTime is ample for a rule's window to fill, and for a cluster to act on it.
const verdictTime = 8 * time.Minute

// checkProbation checks that a deploy passes only once it has run for its time, fails on probation only
// for a fault of its own, and does fail for one that shows meanwhile.
func (p *placement) checkProbation() {
	for _, in := range only(p.intents, func(in *intent) bool { return in.Verb == Deploy && in.settings.Probation > 0 }) {
		shown := func(match func(message.AppStatus) bool) time.Duration {
			return p.firstShown(func(s message.AppStatus) bool { return s.Generation == in.Generation && match(s) })
		}
		passed := shown(func(s message.AppStatus) bool { return s.State == message.Running && !s.Probation.Open() })
		if passed != Never && !p.servedProbation(in, passed) {
			p.broke(score.Honest, passed, "generation %d passed before it had run for %v", in.Generation, in.settings.Probation)
		}
		switch state := p.outcome(in.Generation).State; {
		case state == api.StateRunning && p.groundShowsAfter(in) && !p.servedProbation(in, p.log.Now):
			p.broke(score.Honest, p.log.Now, "history says that generation %d is running, which was replaced on probation", in.Generation)
		case state == api.StateReplaced && passed != Never && !p.mayHaveForgotten(passed-lookEvery, p.log.Now) && p.log.Restored < passed:
			p.broke(score.Honest, p.log.Now, "history says that generation %d was replaced on probation, which it had passed", in.Generation)
		}
		if failed := shown(func(s message.AppStatus) bool { return s.Cause == message.OnProbation }); failed != Never && !p.wentWrong(in, failed) {
			p.broke(score.Available, failed, "generation %d failed on probation through no fault of its own", in.Generation)
		}
		began := shown(func(s message.AppStatus) bool { return s.Probation.Open() })
		due := p.convicted(in, began) + verdictTime
		if look, ok := p.steadyLook(due, due); ok && due < began+in.settings.Probation && in.Needed == 0 && !p.disturbed(began, due) {
			if s := look.app(p.app); s.Generation == in.Generation && s.State == message.Running {
				p.broke(score.Available, due, "generation %d still runs, although it went wrong on probation", in.Generation)
			}
		}
	}
}

// groundShowsAfter reports whether the ground's history has a later generation as having run.
func (p *placement) groundShowsAfter(in *intent) bool {
	return slices.ContainsFunc(p.intents, func(later *intent) bool {
		return later.Generation > in.Generation && p.outcome(later.Generation).State == api.StateRunning
	})
}

// servedProbation reports whether a deploy's version had a healthy instance for its whole probation, all told, by some time.
func (p *placement) servedProbation(in *intent, by time.Duration) bool {
	// A machine's death is noticed only after some seconds.
	return servedBy(p.instancesOf(in), by) >= in.Settings.Probation-lookEvery
}

// servedBy is how long any of some instances had been healthy by some time.
func servedBy(instances []*Process, by time.Duration) (served time.Duration) {
	var until time.Duration
	for _, process := range instances {
		end := min(process.To, by)
		if process.Good < end {
			served, until = served+max(0, end-max(process.Good, until)), max(until, end)
		}
	}
	return served
}

func (p *placement) instancesOf(in *intent) []*Process {
	return only(p.processes, func(process *Process) bool { return process.Version == in.Version && !process.Once })
}

// convicted is when a deploy's version had exited three times since some moment, or first broke its rule for good. It may be Never.
func (p *placement) convicted(in *intent, since time.Duration) time.Duration {
	convicted, exits := Never, []time.Duration{Never, Never, Never}
	for _, process := range only(p.instancesOf(in), p.answersFor) {
		if process.Stopped == Never && process.To > since {
			exits = append(exits, process.To)
		}
		erring := max(since, process.From+Onset)
		if in.settings.Program == Errs && in.settings.Rule && process.servesAt(erring+verdictTime) {
			convicted = min(convicted, erring)
		}
	}
	slices.Sort(exits)
	return min(convicted, exits[2])
}

func (p *placement) wentWrong(in *intent, by time.Duration) bool {
	crashed := slices.ContainsFunc(p.faults, func(f scenario.Fault) bool { return f.Kind == scenario.CrashApps && touches(f, in.From, by) })
	return crashed || p.showedLateFlaw(in, by) || p.tainted(in.Version, by)
}

// showedLateFlaw reports whether a deploy has a flaw that a probation would find, and had run into it by some time.
func (p *placement) showedLateFlaw(in *intent, by time.Duration) bool {
	pastOnset := func(process *Process) bool { return min(process.To, by) >= process.From+Onset }
	flawed := in.settings.Program == Leaks || in.settings.Program == Errs && in.settings.Rule
	return flawed && slices.ContainsFunc(p.instancesOf(in), pastOnset)
}
