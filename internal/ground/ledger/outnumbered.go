package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// What a ground saves under a slow clock, before any report, has lower numbers than the lost ground had used.
// A cluster drops it as old, though it is the operator's last word. So once an admin has let this ground
// pass the other, each such deploy or removal is saved again, when a report shows that it has not run.

// isOutnumbered reports whether a cluster has dropped a step for a generation that was in truth saved before it.
func isOutnumbered(l *Ledger, pair *Pair, step Step) bool {
	savedLow := l.meta.Outnumbered < step.Generation && step.Generation < l.meta.NewerGround
	// What a rollback was to leave is not known, and a purge would delete data of which its author knew nothing.
	repeatable := step.Action == api.Deploy && step.Hotfix == nil || step.Action == api.Remove && !step.Purge
	dropped := step.Outcome.State == message.Superseded && l.Missed(pair) > l.meta.NewerGround
	return savedLow && repeatable && dropped && !step.HeldBack()
}

// saveOutnumbered saves again the outnumbered steps of some pairs of one site: the required ones, and then each newest.
// If one is refused, its app keeps the alert that asks for a deploy.
func saveOutnumbered(u *update, pairs []*Pair) {
	if u.meta.Outnumbered == 0 || u.Passing() != 0 {
		return
	}
	var change Batch
	var changer string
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
				change.Submits, changer = append(change.Submits, submit), origin.By
			} else if !saveAs(u, origin.By, Command{Submit: &submit}) {
				break
			}
		}
	}
	if len(change.Submits) > 0 {
		change.Submits, change.Message = inOrderOfNeeds(change.Submits), "what was saved under a slow clock, again"
		saveAs(u, changer, Command{Batch: &change})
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
