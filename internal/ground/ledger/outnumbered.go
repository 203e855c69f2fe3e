package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// What a ground saves under a slow clock, before any report, has lower numbers than the lost ground had used.
// A cluster drops it as old, though it is the operator's last word. So each such deploy or removal is saved again,
// when a report shows that.

// isNumberedLow reports whether a step was saved between a vouching under a slow clock and the report that showed it.
func isNumberedLow(l *Ledger, step Step) bool {
	return l.meta.Outnumbered != 0 && l.meta.Outnumbered < step.Generation && step.Generation < l.meta.NewerGround
}

// awaitsNumber reports whether such a step must not be sent, since only its cluster's report can show that it keeps its place.
func awaitsNumber(l *Ledger, pair *Pair, step Step) bool {
	return pair.site.Moment == nil && isNumberedLow(l, step) && !step.Settled()
}

// checkOutnumbered refuses a deploy that would pass a required generation which may have to be saved again.
func checkOutnumbered(l *Ledger, pair *Pair, submission api.Submission) *api.Error {
	at := slices.IndexFunc(pair.Steps, func(step Step) bool { return step.binding() && awaitsNumber(l, pair, step) })
	if at < 0 || submission.Abandon {
		return nil
	}
	return api.Errorf(api.Conflict, "generation %d of %s is required, and was numbered under a slow clock; deploy once %s has reported, or waive it with --abandon",
		pair.Steps[at].Generation, pair.App, pair.Cluster)
}

// mayBeSavedAgain leaves out a rollback, since what that was to leave is not known, and a purge, which would delete data of which its author knew nothing.
func mayBeSavedAgain(l *Ledger, step Step) bool {
	return isNumberedLow(l, step) && !step.HeldBack() && (step.Action == api.Deploy && step.Hotfix == nil || step.Action == api.Remove && !step.Purge)
}

// isOutnumbered reports whether a cluster has dropped a step for a generation that was in truth saved before it.
func isOutnumbered(l *Ledger, pair *Pair, step Step) bool {
	return mayBeSavedAgain(l, step) && step.Outcome.State == message.Superseded && l.Missed(pair) > l.meta.NewerGround
}

// saveOutnumbered saves again the outnumbered steps of some pairs of one site: the required ones, and then each newest.
// If one is refused, its app keeps the alert that asks for a deploy.
func saveOutnumbered(u *update, pairs []*Pair) {
	if u.meta.Outnumbered == 0 {
		return
	}
	var change Batch
	var changer string
	changes := map[uint64]bool{}
	for _, pair := range pairs {
		if !isOutnumbered(u.Ledger, pair, pair.Newest()) {
			continue
		}
		steps := slices.Clone(pair.Steps)
		for i, step := range steps {
			isNewest, isRequired := i == len(steps)-1, step.Required && !step.Abandoned
			if !isNewest && (!isRequired || !isOutnumbered(u.Ledger, pair, step)) {
				continue
			}
			origin, _ := u.Generation(pair.App, step.Generation)
			submit := outnumberedSubmit(pair, step, origin)
			if isNewest && origin.Change != 0 {
				change.Submits, changer, changes[origin.Change] = append(change.Submits, submit), origin.By, true
			} else if !saveAs(u, origin.By, Command{Submit: &submit}) {
				break
			}
		}
	}
	if len(changes) == 0 {
		return
	}
	// The rest of such a change would take the lost ground's higher numbers for what it needs.
	var rest []Rollout
	for _, pair := range pairs {
		step := pair.Newest()
		if origin, _ := u.Generation(pair.App, step.Generation); changes[origin.Change] && mayBeSavedAgain(u.Ledger, step) && !pair.Begun(step) {
			submit := outnumberedSubmit(pair, step, origin)
			submit.Submission.Abandon = submit.Submission.Abandon || step.binding() // or it would run under both numbers
			change.Submits, rest = append(change.Submits, submit), append(rest, Rollout{pair.App, step.Generation})
		}
	}
	change.Submits, change.Message = inOrderOfNeeds(change.Submits), "what was saved under a slow clock, again"
	if !saveAs(u, changer, Command{Batch: &change}) {
		return
	}
	for _, first := range rest { // a copy may be on its way
		u.revise(u.Pair(pairs[0].Cluster, first.App).clone(), first.Generation, func(step *Step) { step.Paused = true })
	}
}

func outnumberedSubmit(pair *Pair, step Step, origin Generation) Submit {
	submit := Submit{Submission: api.Submission{Action: step.Action, App: pair.App, Targets: api.Targets{Clusters: []string{pair.Cluster}}}}
	if step.Action == api.Deploy {
		submit = deployOf(pair.App, origin, []string{pair.Cluster}, func(string) Step { return step })
		submit.Submission.OwnReleases = true // which keeps an admin's reach from its release
	}
	again := &submit.Submission
	again.Message = fmt.Sprintf("generation %d again, which was numbered under a slow clock", step.Generation)
	again.Priority, again.Abandon, again.BreakFreeze = &step.Priority, origin.Abandon, step.BreaksFreeze && !step.LeaveLent
	// A fix of code was built on a release that the cluster has left, and so could not begin.
	if first := pair.step(step.Generation - 1); first != nil && first.isFollowedBy(step) && first.ChangesSettings() {
		again.Hotfix, again.BreakFreeze = &api.Hotfix{}, first.BreaksFreeze && !first.LeaveLent
	}
	if step.NotBefore != 0 {
		again.NotBefore = api.Unix(step.NotBefore)
	}
	submit.RelayOrGround = pair.site.RelayOrGround
	return submit
}

// saveAs saves a Submit or a Batch in the name of someone whose rights were checked when they first gave it.
func saveAs(u *update, name string, command Command) bool {
	command.Caller, command.Time = new(api.Administrator(name)), u.Time
	result, entry := (&update{Ledger: u.Ledger, tx: u.tx, Command: command}).perform()
	if result.Refusal == nil {
		entry.By, entry.Generation = name, cmp.Or(entry.Generation, result.Number)
		u.audit(entry)
	}
	return result.Refusal == nil
}
