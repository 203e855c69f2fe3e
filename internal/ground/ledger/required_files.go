package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/spec"
)

// Required code must run, and suits only the Files of its own commit. So their step is required too, or
// a later commit's would supersede it unsent. Their generation is not, since nobody asked for that.

// requiredUsers gives, by Files, the required deploys of a batch that use them.
func requiredUsers(submits []Submit) map[string][]string {
	users := map[string][]string{}
	for _, submit := range submits {
		if deploy := submit.Submission; deploy.Required {
			for _, files := range deploy.Spec.Uses {
				users[files] = append(users[files], deploy.App)
			}
		}
	}
	return users
}

// servesRequiredCode reports whether a step's group has a required user of its Files that is yet to run.
// unsaved names those that come later in the step's own batch.
func (l *Ledger) servesRequiredCode(pair *Pair, step Step, unsaved []string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Group)), func(app string) bool {
		return slices.Contains(unsaved, app) || slices.Contains(l.requiredSpec(pair.Cluster, app, step.Ties.Group[app]).Uses, pair.App)
	})
}

// requiredSpec is that of a generation which is required on a cluster, and yet to run. Any other has none.
func (l *Ledger) requiredSpec(cluster, app string, generation uint64) spec.App {
	if pair := l.Pair(cluster, app); pair != nil {
		if code := pair.step(generation); code != nil && code.binding() {
			return l.OriginOf(cluster, app, *code).SpecOn(cluster)
		}
	}
	return spec.App{}
}

// neededByRequiredCode reports whether a step's group has a required generation that needs it, of an app that matches.
func (l *Ledger) neededByRequiredCode(pair *Pair, step Step, matches func(app string) bool) bool {
	for app := range step.Ties.Group {
		if _, needs := l.requiredSpec(pair.Cluster, app, requiredMember(l, pair, step, app)).AllNeeds()[pair.App]; needs && matches(app) {
			return true
		}
	}
	return false
}

// keepForRequiredCode makes the pair's newest step required, if next would leave required code with no way to meet its need.
// That is for a change, once that code has a successor. Until then its files say that the code goes with next.
func (l *Ledger) keepForRequiredCode(pair *Pair, next Step, submit Submit) *api.Error {
	if len(pair.Steps) == 0 || submit.Submission.Abandon || submit.member.change == 0 {
		return nil
	}
	last := &pair.Steps[len(pair.Steps)-1]
	// If it has failed, the code could begin only on what next brings. An undo is never refused for that.
	failed := pair.turnedBack(*last) && !submit.member.undoes
	if (pair.Begun(*last) || last.Settled()) && !failed || last.HeldBack() || next.Meets(last.Generation) {
		return nil
	}
	isReplaced := func(app string) bool {
		user, member := l.Pair(pair.Cluster, app), requiredMember(l, pair, *last, app)
		waits := !submit.member.waives[Change{Cluster: pair.Cluster, App: app}] && user.Reported().Generation < member
		// Code from before a repeat waits only for the deploy that was repeated.
		served := member < last.Ties.Group[app] && next.Meets(firstOf(*last))
		return waits && !served && (submit.member.changes(user) || user.Newest().Generation > member)
	}
	if !l.neededThroughBatch(pair, *last, submit.member.all, isReplaced) {
		return nil
	}
	if failed || l.failedElsewhere(pair, *last) && !last.Required && !submit.member.undoes {
		return api.Errorf(api.Conflict, "generation %d of %s has failed, and a required generation still waits for it on %s; waive that with --abandon",
			last.Generation, pair.App, pair.Cluster)
	}
	if !last.Required && !submit.member.undoes && l.lostWhatItAwaits(pair, *last) {
		return api.Errorf(api.Conflict, "a required generation waits for generation %d of %s on %s, and what that needs in turn has been replaced; let it run first, or waive it with --abandon",
			last.Generation, pair.App, pair.Cluster)
	}
	last.Required, last.Abandoned = true, false
	return nil
}

// neededThroughBatch is neededByRequiredCode, also by way of others of the group that some submissions are about to revert or prune.
func (l *Ledger) neededThroughBatch(pair *Pair, step Step, batch []Submit, matches func(app string) bool) bool {
	seen := map[string]bool{}
	var needed func(*Pair, Step) bool
	needed = func(pair *Pair, step Step) bool {
		seen[pair.App] = true
		return l.neededByRequiredCode(pair, step, matches) || slices.ContainsFunc(batch, func(submit Submit) bool {
			next := submit.Submission
			user, member := l.Pair(pair.Cluster, next.App), step.Ties.Group[next.App]
			if user == nil || seen[next.App] || user.Newest().Generation != member || user.Begun(user.Newest()) {
				return false
			}
			_, needs := l.OriginOf(user.Cluster, user.App, user.Newest()).SpecOn(user.Cluster).AllNeeds()[pair.App]
			reverts := next.Action == api.Remove || putsBack(l, user, next, member)
			return needs && reverts && needed(user, user.Newest())
		})
	}
	return needed(pair, step)
}

// lostWhatItAwaits reports whether a later change has superseded something that a step was saved to run on, with nothing that would do as well.
func (l *Ledger) lostWhatItAwaits(pair *Pair, step Step) bool {
	own, _ := l.Generation(pair.App, step.Generation)
	for app, need := range step.Ties.Awaits {
		other := l.Pair(pair.Cluster, app)
		if other == nil {
			continue
		}
		needed, _ := l.Step(pair.Cluster, app, need)
		generation, _ := l.Generation(app, need)
		retied := generation.Change > own.Change
		skipped := other.Newest().Generation > need && !other.Begun(needed) && !needed.binding()
		if retied || skipped && (generation.Spec.IsFiles() || !other.Newest().Meets(need)) {
			return true
		}
	}
	return false
}

// waiveWithCode follows a waiver. It waives the steps of other apps that were required only for the pair's code.
func (u *update) waiveWithCode(pair *Pair) {
	var partners spec.Needs
	for _, code := range pair.Steps {
		if code.Abandoned {
			partners = partners.AtLeast(code.Ties.Group)
		}
	}
	for _, app := range slices.Sorted(maps.Keys(partners)) {
		other := u.Pair(pair.Cluster, app)
		if other == nil {
			continue
		}
		other, waived := other.clone(), false
		for _, step := range other.Steps[:len(other.Steps)-1] {
			if step.binding() && !u.OriginOf(other.Cluster, app, step).Required && !u.neededByRequiredCode(other, step, func(string) bool { return true }) {
				waived = u.waiveAlone(other, step) || waived
			}
		}
		if waived {
			u.waiveWithCode(other)
		}
	}
}

// waiveAlone waives one step, and none before it.
func (u *update) waiveAlone(pair *Pair, waived Step) bool {
	if len(waived.Ties.Group) == 0 || !u.revise(pair, waived.Generation, func(step *Step) { step.Abandoned = true }) {
		return false
	}
	for _, later := range pair.Steps {
		if later.After == waived.Generation {
			u.reviseUnderPause(pair, later.Generation, func(step *Step) { step.After = waived.After })
		}
	}
	return true
}

// postRequired tells the cluster of a step that keepForRequiredCode has changed in a drafted pair.
func (u *update) postRequired(pair *Pair) {
	if stored := u.Pair(pair.Cluster, pair.App); stored != nil && pair.Newest().After == stored.Newest().Generation && !stored.Newest().Required {
		u.reviseUnderPause(pair, pair.Newest().After, func(step *Step) { step.Revision, step.Revised = step.Revision+1, u.Time })
	}
}

// releaseFiles waives the pair's last steps that are required only for some code, if next may take their place.
func (l *Ledger) releaseFiles(pair *Pair, next Step) {
	for i := range slices.Backward(pair.Steps) {
		step := &pair.Steps[i]
		if !step.binding() {
			continue
		}
		if origin := l.OriginOf(pair.Cluster, pair.App, *step); origin.Required || len(step.Ties.Group) == 0 && !origin.Spec.IsFiles() {
			return
		}
		comesLater := next.HeldBack() || next.NotBefore > max(next.Saved, step.NotBefore)
		takesBack := next.Action != api.Deploy && i == len(pair.Steps)-1
		stillNeeded := l.neededByRequiredCode(pair, *step, func(app string) bool { return next.Ties.Group[app] != step.Ties.Group[app] })
		if !step.HeldBack() && (comesLater || stillNeeded && !takesBack) {
			return
		}
		step.Abandoned = true
	}
}
