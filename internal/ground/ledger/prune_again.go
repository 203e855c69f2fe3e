package ledger

import (
	"fmt"
	"maps"
	"slices"

	"lodestar/api"
)

// An app is pruned, deployed again, and that deploy is taken back. If the removal still waited for the app's users, the
// earlier release must return for them. If it had run, nothing may. Only the cluster knows, so it is sent both: the return,
// which begins only while a user needs it, and then the removal again.

// replacedPrune is the pruning that came just before the pair's latest deploy, if that is its newest submission.
func (l *Ledger) replacedPrune(pair *Pair) (Step, bool) {
	step, found := beforeLatestDeploy(l, pair)
	return step, found && step.awaitsUsers() && !step.HeldBack()
}

// beforeLatestDeploy is the step before the pair's latest deploy, if that is its newest submission.
func beforeLatestDeploy(l *Ledger, pair *Pair) (Step, bool) {
	passedDeploy := false
	for step := range l.past(pair) {
		switch {
		case step.Hotfix != nil, !passedDeploy && step.Repeated() != 0:
		case !passedDeploy && step.Action == api.Deploy:
			passedDeploy = true
		default:
			return step, passedDeploy
		}
	}
	return Step{}, false
}

// whileNeededBy is the Ties.WhileNeededBy of a cancellation, or the undoing of a change, that is about to join the pair.
func (l *Ledger) whileNeededBy(pair *Pair, back Step) []string {
	if back.Removes() || back.Action == api.Deploy || back.Hotfix != nil {
		return nil
	}
	prune, replaced := l.replacedPrune(pair)
	if !replaced || l.userOf(pair.Cluster, pair.App) != "" {
		return nil
	}
	users, leaving := l.formerUsers(pair, membership{})
	names := slices.AppendSeq(slices.Concat(leaving, prune.Ties.Outlasts), maps.Keys(users.AtLeast(prune.Ties.Awaits)))
	slices.Sort(names)
	return slices.Compact(names)
}

// checkUsersCancelled refuses to cancel the deploy that replaced a pruning, while a user's own such deploy stands. The app would stay for good.
func checkUsersCancelled(l *Ledger, caller api.Caller, pair *Pair) *api.Error {
	_, replaced := l.replacedPrune(pair)
	user := l.userOf(pair.Cluster, pair.App)
	if !replaced || user == "" {
		return nil
	}
	other := l.Pair(pair.Cluster, user)
	prune, found := beforeLatestDeploy(l, other)
	if !found || !prune.Removes() || !l.cancellable(other) {
		return nil
	}
	if !caller.May(api.Viewer, user, pair.Cluster) {
		user = "another app"
	}
	return api.Errorf(api.Conflict, "%s needs %s on %s, and both were pruned before their waiting deploys; cancel that one first, or roll %[2]s back to keep it",
		user, pair.App, pair.Cluster)
}

// pruneAgain saves the removal that follows a generation, wherever that has Ties.WhileNeededBy.
func (u *update) pruneAgain(back Rollout) {
	generation, _ := u.Generation(back.App, back.Generation)
	if generation.Action != api.Cancel && generation.Action != api.Rollback {
		return
	}
	clusters := slices.DeleteFunc(slices.Clone(generation.Clusters), func(cluster string) bool {
		return len(u.Pair(cluster, back.App).Newest().Ties.WhileNeededBy) == 0
	})
	if len(clusters) == 0 {
		return
	}
	note := fmt.Sprintf("pruned again, as it was before the deploy that generation %d takes back", back.Generation)
	submit := Submit{
		Submission: api.Submission{Action: api.Remove, App: back.App, Targets: api.Targets{Clusters: clusters}, Message: note},
		member:     membership{prunes: true},
	}
	draft, refusal := u.Draft(*u.Caller, submit, u.Time)
	if refusal != nil { // the next --prune shows why, and the undone release must not run until then
		for _, cluster := range clusters {
			u.revise(u.Pair(cluster, back.App).clone(), back.Generation, func(step *Step) { step.Ties.WhileNeededBy = nil })
		}
		return
	}
	for _, pair := range draft.Pairs {
		removal, first := pair.step(draft.Generation.Number), pair.step(back.Generation)
		removal.Ties.Undoes, removal.Interim = true, back.Generation
		removal.Priority, removal.BreaksFreeze = first.Priority, first.BreaksFreeze
		removal.Keep = u.keep(pair)
	}
	u.save(submit, draft)
	u.trimClaims(back.App, draft.Generation.Number)
	u.releasePruned(back.App, draft.Generation)
	u.audit(api.AuditEntry{By: u.Caller.Name, Action: string(api.Remove), App: back.App, Generation: draft.Generation.Number, Clusters: clusters, Detail: note})
}
