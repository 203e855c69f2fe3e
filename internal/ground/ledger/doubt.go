package ledger

import "lodestar/internal/protocol/message"

// Doubt is why a step opens no wave although its outcome is no failure. It is from the last report
// that showed the step, so replacing a dead canary's release does not turn that into a success.
type Doubt uint8

// The doubts. Their numbers are stored.
const (
	// unproven may end by itself: a scheduled job has yet to run, a probation to pass, or an instance is being restarted.
	unproven Doubt = iota + 1
	// ailing has succeeded, and is now down, crashing or failing its runs.
	ailing
	// reverting has failed, and has no outcome only because the revert goes on.
	reverting
)

// reviewCanary brings a step's Doubt up to the latest report, and reports whether it changed.
func reviewCanary(u *update, pair *Pair, step *Step, justSettled bool) bool {
	status, doubt := pair.Reported(), step.Doubt
	unseen := justSettled && step.Outcome.State == message.Running && status.Generation > step.Generation
	if status.Generation == step.Generation && !step.clashes(status) {
		doubt = doubtOf(*step, status, pair.site.Report)
	}
	if status.Generation > step.Generation && u.ailsAsCanary(pair, *step) { // it can no longer recover
		u.noteFailure(pair, *step)
	}
	firstSinceLoss := pair.Shown == nil && step.Settled() && step.Generation <= u.meta.RestoreBoundary
	if doubt == step.Doubt && !unseen && !firstSinceLoss {
		return false
	}
	if generation, _ := u.Generation(pair.App, step.Generation); generation.Waves == nil {
		return false
	}
	// A scheduled job's outcome says only that it was installed.
	if origin, _ := u.Generation(pair.App, step.Origin); unseen && (origin.Spec.Schedule != "" || step.Outcome.OnProbation) {
		doubt = unproven
	}
	step.Doubt = doubt
	u.saveStep(pair, *step)
	return true
}

// notePass takes up the end of a step's probation, and reports whether that is news.
func (u *update) notePass(pair *Pair, step *Step, status message.AppStatus) bool {
	if !step.Outcome.OnProbation {
		return false
	}
	if told, _ := outcomeOf(*step, status, 0); told.State != message.Running || told.OnProbation {
		return false
	}
	// While the step is the current one, reviewCanary judges it afresh.
	step.Outcome.OnProbation = false
	if step.Doubt == unproven {
		step.Doubt = 0
	}
	u.saveStep(pair, *step)
	return true
}

// CutShort reports whether a step was replaced on probation, as far as the cluster has told.
func (p *Pair) CutShort(step Step) bool {
	return step.Outcome.OnProbation && (p.ShownBefore > step.Generation || p.Shown != nil && p.Shown.Status.Generation > step.Generation)
}

// ailsAsCanary reports whether a deploy that succeeded has since kept its later waves shut.
func (l *Ledger) ailsAsCanary(pair *Pair, step Step) bool {
	if step.Doubt != ailing || step.Origin != step.Generation {
		return false
	}
	generation, _ := l.Generation(pair.App, step.Generation)
	return generation.Waves.Open < len(generation.Waves.Clusters)
}

// doubts reports whether a step was last seen unproven or worse.
func (p *Pair) doubts(step Step) bool {
	status := p.Reported()
	return step.Doubt != 0 || status.Generation == step.Generation && doubtOf(step, status, p.site.Report) != 0
}

func doubtOf(step Step, status message.AppStatus, report message.Report) Doubt {
	switch {
	case status.Reverting:
		return reverting
	case status.State != message.Running:
		return 0
	}
	down, crashing := status.Down(), report.Crashing(status)
	runsFail := status.Runs.Failing && status.Runs.Failed >= step.Outcome.Time || status.Stuck && status.Replicas == 0
	switch restarted := status.Restarting && !status.GivesCause(); {
	case down && !restarted, crashing, runsFail:
		return ailing
	case down, status.Unproven, status.Brief, status.Runs.Failing:
		return unproven
	}
	return 0
}
