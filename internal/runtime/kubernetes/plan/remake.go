package plan

import (
	"errors"
	"slices"

	"lodestar/internal/runtime/kube"
)

// An operator acts once on a Backup, a Workflow or a VolumeSnapshot, when it is made. A hook of
// such a kind that was applied over the last one would keep its finished status, and do nothing.

// disposableAnnotation marks a custom hook that was made under the rule that the next event deletes it.
// Release 3.1 kept such objects, so a chart's may be a database that nobody has had to mark as kept.
const disposableAnnotation = "lodestar/disposable"

// markDisposable leaves unmarked only what an earlier release made, and is still there.
func markDisposable(manifest, live kube.Object) {
	isEarlier := live.Annotation(stampAnnotation) != "" && live.Annotation(disposableAnnotation) == ""
	if isCustom(manifest.Ref()) && !isEarlier {
		manifest.Annotate(disposableAnnotation, "true")
	}
}

// isOneOff reports whether a custom hook surely stands for one piece of work. One that an install makes may be a part of the app,
// unless a removal made it and its status tells of work.
func isOneOff(hook kube.Object) bool {
	isLastWork := isRemovals(hook) && !hook.Kept() && kube.ProgressOf(hook) != kube.Unreported
	return isLastWork || !runsAround(hook, install) || hook.DeletedWhen("hook-succeeded") || kube.HoldsData(hook.Ref())
}

// mayBeNeeded reports whether the app may need a custom hook's object to run, as it does a SealedSecret or a database.
func mayBeNeeded(hook, live kube.Object) bool {
	return !isOneOff(hook) && !kube.ProgressOf(live).IsOver()
}

// isMadeAnew reports whether a hook's policy has it replace the custom object that an earlier event left. Built-in
// kinds need not be, since an apply gives them all that a new one would have. hook-succeeded leaves only a snapshot.
// One that a failed handover must give back is applied in place.
func (r release) isMadeAnew(hook, live kube.Object, v *inventory) bool {
	if !isCustom(hook.Ref()) || !isHook(live) || live.Kept() || hook.Kept() || r.isOrdinaryToo(hook) {
		return false
	}
	isGivenBack := v.isAdopted(hook.Ref()) && mayBeNeeded(hook, live)
	return !isGivenBack && (hook.DeletedBeforeCreation() || hook.DeletedWhen("hook-succeeded"))
}

// remakes is isMadeAnew, but for what vetRemaking would refuse, or clearForHook wait for without end, in a chart that
// nobody can edit: that of a way back or a hotfix. Such an object is updated in place, and the later hooks run.
func remakes(p *planner, hook, live kube.Object) bool {
	if !p.want.isMadeAnew(hook, live, p.inv) {
		return false
	}
	if isEditable := p.inv.Change.isNew() && !p.inv.Change.Back && !p.Hotfix; isEditable || p.isRemoval() {
		return true
	}
	work, _ := p.workOf(live) // clearForHook meets the error again
	// A backup may say that it is ready while it is still at work.
	mayEnd := !work.lasts && p.inv.Change.Event == rollback && !hasOutwaited(p, live, kube.ErrNotYet)
	return vetRemaking(p, hook, live) == nil && (!work.serves || mayEnd)
}

// vetRemaking refuses to delete an object for its successor, if nobody may have expected that.
func vetRemaking(p *planner, hook, live kube.Object) error {
	if live.Deleting() {
		return nil
	}
	if p.inv.isAdopted(hook.Ref()) {
		return errors.New("this hook would delete the one that was handed over, which a failed deploy could not give back; delete that first")
	}
	isAsked := p.isRemoval() || hook.HasDeletePolicy() || live.Annotation(disposableAnnotation) != ""
	hasOutlastedAnEvent := kube.LastWritten(live, kube.Field{"f:metadata", "f:annotations", "f:" + runAnnotation}) > live.Text("metadata", "creationTimestamp")
	if !isAsked && (mayBeNeeded(hook, live) || kube.HoldsData(hook.Ref()) || hasOutlastedAnEvent) {
		return errors.New("this hook would delete an object that an earlier Lodestar may have kept; give it the annotation " +
			"helm.sh/resource-policy: keep to update it in place, or helm.sh/hook-delete-policy: before-hook-creation to make it anew")
	}
	return nil
}

// clearForHook deletes that object. While it owns a workload, it is a hook that is running, or a database.
func clearForHook(p *planner, hook, live kube.Object) error {
	if err := sum(vetRemaking(p, hook, live), p.couldCreate(hook)); err != nil {
		return err
	}
	work, err := p.workOf(live)
	switch {
	case p.Abandon:
	case work.owned != kube.Ref{}:
		return notYet("waiting for %v, which the earlier one owns, to end, unless --abandon gives it up; helm.sh/resource-policy: keep has it updated in place", work.owned)
	case err != nil:
		return err
	}
	if mayBeNeeded(live, live) {
		p.inv.Cleared = including(p.inv.Cleared, live.Ref())
	}
	return p.discard(live, "to make another of its name")
}

// makeUpFor makes a hook's object that another change deleted, and did not get to make again. Its finalizers may take any time.
func makeUpFor(p *planner, hook kube.Object) error {
	isDue := p.inv.willRun(hook) && !p.inv.Change.Ready
	if !lists(p.inv.Cleared, hook.Ref()) || isDue {
		return nil
	}
	live, err := p.own(hook.Ref())
	switch {
	case err != nil || live.Deleting():
		return err
	case live == nil && !isOneOff(hook):
		return p.applyOutOfTurn(hook, nil)
	}
	p.inv.Cleared = slices.DeleteFunc(p.inv.Cleared, hook.Ref().Same)
	return nil
}

// servesVersion reports whether a version that comes back needs its custom hook as it was: a database, or what
// makes a Secret or a ConfigMap for its pods. To write any other might repeat its work, or undo a migration.
func servesVersion(p *planner, hook, live kube.Object) (bool, error) {
	if !mayBeNeeded(hook, live) {
		return false, nil
	}
	work, err := p.workOf(live)
	if work.serves || hook.Kept() {
		return true, nil
	}
	for _, kind := range []string{"Secret", "ConfigMap"} {
		namesake := kube.Ref{APIVersion: "v1", Kind: kind, Namespace: live.Ref().Namespace, Name: live.Ref().Name}
		others, _ := p.list(kube.Ref{APIVersion: "v1", Kind: kind}, namesake.Namespace, "") // the account may have no right to
		for _, made := range append(those(others, func(other kube.Object) bool { return kube.Owns(live, other) }), namesake.Object()) {
			if slices.ContainsFunc(p.want.objects, func(user kube.Object) bool { return names("spec", kube.PodOf(user).Get("spec"), made.Ref()) }) {
				return true, nil
			}
		}
	}
	return false, p.unlessLasting(err, "cannot tell what "+hook.Ref().String()+" owns")
}
