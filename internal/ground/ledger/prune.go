package ledger

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// checkPruned refuses a batch that has left an app needing one that it removes.
func (l *Ledger) checkPruned(caller api.Caller, submits []Submit) *api.Error {
	for _, submit := range submits {
		if !submit.member.prunes {
			continue
		}
		removed := submit.Submission.App
		clusters, _ := l.Targets(submit.Submission)
		for _, cluster := range clusters {
			if refusal := l.checkSetKnown(l.Pair(cluster, removed)); refusal != nil {
				return refusal
			}
			if user := l.userOf(cluster, removed); user != "" {
				if !caller.May(api.Viewer, user, cluster) {
					user = "another app"
				}
				return api.Errorf(api.Conflict, "%s needs %s on %s, so it is not pruned; drop that need, or use `lodestar remove`", user, removed, cluster)
			}
		}
	}
	return nil
}

// userOf names an app whose newest generation on a cluster needs another, if any does.
func (l *Ledger) userOf(cluster, app string) string {
	for _, other := range l.sites[cluster].Pairs() {
		if !other.Newest().Needs || len(other.Newest().Ties.WhileNeededBy) > 0 { // that one is about to be pruned again
			continue
		}
		origin, _ := l.Generation(other.App, other.Newest().Origin)
		if _, needs := origin.SpecOn(cluster).AllNeeds()[app]; needs {
			return other.App
		}
	}
	return ""
}

// formerUsers is the Ties.Awaits of a removal that prunes: the newest generation of each app that may still run, or fall back to,
// a release which needs the pair's app. Its new release may wait for its wave, or fail.
// A user that is pruned too stays for as long as its own users need it, so those stand in for it. leaving has it, for Ties.Outlasts.
func (l *Ledger) formerUsers(pair *Pair, member membership) (users spec.Needs, leaving []string) {
	pruned := []string{pair.App}
	for i := 0; i < len(pruned); i++ {
		for _, other := range pair.site.Pairs() {
			switch {
			case slices.Contains(pruned, other.App) || !l.mayNeed(other, pruned[i]):
			case other.Newest().Removes() || among(member.removals[other.App], pair.Cluster):
				pruned, leaving = append(pruned, other.App), append(leaving, other.App)
			default:
				users = users.AtLeast(spec.Needs{other.App: other.Newest().Generation})
			}
		}
	}
	return users, leaving
}

// mayNeed reports whether a cluster may run, or fall back to, a release of the pair's app that needs another.
func (l *Ledger) mayNeed(pair *Pair, app string) bool {
	for step := range l.past(pair) {
		origin, _ := l.Generation(pair.App, step.Origin)
		if _, needs := origin.SpecOn(pair.Cluster).AllNeeds()[app]; needs && !origin.Spec.RunsOnce() {
			return true
		} else if step.Outcome.State == message.Removed || step.Origin != 0 && step.ran() && !step.Outcome.OnProbation && !l.groupMayFail(pair, step) {
			break
		}
	}
	return false
}

// groupMayFail reports whether another app of a step's group has yet to pass.
func (l *Ledger) groupMayFail(pair *Pair, step Step) bool {
	for app := range step.Ties.Group {
		if other := l.Pair(pair.Cluster, app); other != nil && !other.Newest().Removes() && (!other.Newest().ran() || other.Newest().Outcome.OnProbation) {
			return true
		}
	}
	return false
}

// releasePruned follows a removal. A cluster that runs 3.0 would keep what was pruned until that app's new release had run.
func (u *update) releasePruned(app string, generation Generation) {
	for _, cluster := range generation.Clusters {
		pair := u.Pair(cluster, app)
		if !pair.Removed() {
			continue
		}
		for _, other := range pair.site.Pairs() {
			if step := other.Newest(); step.Removes() && step.Ties.Awaits[app] != 0 {
				users := maps.Clone(step.Ties.Awaits.AtLeast(pair.Newest().Ties.Awaits))
				delete(users, app)
				u.revise(other.clone(), step.Generation, func(step *Step) { step.Ties.Awaits = users })
			}
		}
	}
}

// claimOn gives the set and the file that have an app on a cluster, or nil.
func (l *Ledger) claimOn(cluster, app string) *api.Claim {
	for _, claim := range l.claims[app] {
		if claim.holds(l, cluster) {
			return &api.Claim{App: app, Set: claim.Set, File: claim.File}
		}
	}
	return nil
}

// checkPrunedSet refuses a removal that prunes what another set has taken over since the files were read.
// The deploys that are saved with it say whose it is.
func (l *Ledger) checkPrunedSet(removal Submit, submits []Submit) *api.Error {
	at := slices.IndexFunc(submits, func(s Submit) bool { return s.Submission.Claim != nil })
	if !removal.member.prunes || at < 0 {
		return nil
	}
	clusters, _ := l.Targets(removal.Submission)
	for _, cluster := range clusters {
		if claim := l.claimOn(cluster, removal.Submission.App); claim != nil && claim.Set != submits[at].Submission.Claim.Set {
			return api.Errorf(api.Conflict, "another set has taken %s over on %s meanwhile, so it is not pruned; apply again", claim.App, cluster)
		}
	}
	return nil
}

// reclaimPruned gives each cluster on which a generation undoes a pruning back to the set that had it, so that it can be pruned again.
func (u *update) reclaimPruned(app string, generation Generation) {
	if generation.Action != api.Rollback && generation.Action != api.Cancel {
		return
	}
	returned := map[string]*api.Claim{}
	for _, cluster := range generation.Clusters {
		before, _ := u.StepBefore(cluster, app, generation.Number)
		if before.Claimed == nil || u.Pair(cluster, app).Newest().Removes() || u.claimOn(cluster, app) != nil {
			continue
		}
		set := before.Claimed.Set
		returned[set] = cmp.Or(returned[set], before.Claimed)
		returned[set].Clusters = append(returned[set].Clusters, cluster)
	}
	for _, back := range sorted.Values(returned) {
		own := claim{Claim: *back}
		if at := slices.IndexFunc(u.claims[app], func(c claim) bool { return c.Set == own.Set }); at >= 0 {
			own = u.claims[app][at]
		}
		own.Clusters = slices.Compact(slices.Sorted(slices.Values(slices.Concat(own.Clusters, back.Clusters))))
		u.putClaim(own)
	}
}

// awaitsUsers reports whether the step is a removal that may have waited for its app's users ever since it was saved.
func (s Step) awaitsUsers() bool {
	return s.Removes() && (len(s.Ties.Awaits) > 0 || len(s.Ties.Outlasts) > 0 && s.Outcome.State == message.Superseded)
}

// undoneUsers is the Ties.Outlasts of a removal that undoes an install: the other apps of its batch that may still need the app.
func (l *Ledger) undoneUsers(pair *Pair, batch membership) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.lastTied(pair).Ties.Group)), func(app string) bool {
		user := l.Pair(pair.Cluster, app)
		return user == nil || !batch.changes(user) || !l.mayNeed(user, pair.App)
	})
}
