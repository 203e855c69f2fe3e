package ledger

import (
	"maps"
	"slices"

	"lodestar/api"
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
		return slices.Contains(unsaved, app) || l.isRequiredUser(pair, app, step.Ties.Group[app])
	})
}

func (l *Ledger) isRequiredUser(files *Pair, app string, generation uint64) bool {
	user := l.Pair(files.Cluster, app)
	if user == nil {
		return false
	}
	code := user.step(generation)
	return code != nil && code.binding() && slices.Contains(l.OriginOf(user.Cluster, app, *code).Spec.Uses, files.App)
}

// releaseFiles waives the pair's last steps that are required only for some code, if next may take their place.
func (l *Ledger) releaseFiles(pair *Pair, next Step) {
	for i := range slices.Backward(pair.Steps) {
		step := &pair.Steps[i]
		if !step.binding() {
			continue
		}
		if len(step.Ties.Group) == 0 || l.OriginOf(pair.Cluster, pair.App, *step).Required {
			return
		}
		comesLater := next.HeldBack() || next.NotBefore > max(next.Saved, step.NotBefore)
		takesBack := next.Action != api.Deploy && i == len(pair.Steps)-1
		stillNeeded := slices.ContainsFunc(slices.Collect(maps.Keys(step.Ties.Group)), func(app string) bool {
			return next.Ties.Group[app] != step.Ties.Group[app] && l.isRequiredUser(pair, app, step.Ties.Group[app])
		})
		if !step.HeldBack() && (comesLater || stillNeeded && !takesBack) {
			return
		}
		step.Abandoned = true
	}
}

// waivedInGroup reports whether releaseFiles may have waived the step.
func (s Step) waivedInGroup() bool { return s.Abandoned && len(s.Ties.Group) > 0 }
