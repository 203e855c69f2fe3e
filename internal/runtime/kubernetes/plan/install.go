package plan

import (
	"fmt"
	"slices"

	"lodestar/internal/runtime/kube"
)

// An install's hooks make passwords and seed data, so they must not meet what an earlier install has left.

// beginInstall looks for that, where the inventory knows of no good version.
func (p *planner) beginInstall() {
	p.inv.Change.FindsData = p.findsData()
	for _, object := range p.want.objects {
		if len(p.want.hooks) == 0 || kube.PodOf(object) == nil || runsOnce(object.Ref()) || lists(p.inv.Objects, object.Ref()) {
			continue
		}
		switch live, _ := p.own(object.Ref()); { // claim reports a failure
		case live.Deleting():
		case p.LastGood && writer(live) == p.Version && !live.Kept(): // the inventory is lost, or in another namespace
			p.inv.Change.Event = ""
			return
		case live.Annotation("meta.helm.sh/release-name") != "": // it is handed over from Helm
			p.inv.Change.Event = upgrade
		}
	}
}

func (v *inventory) onlyInstalls(hook kube.Object) bool {
	return v.Change.Event == install && !runsAround(hook, upgrade)
}

// findsData reports whether an earlier install, finished or not, may have left data.
func (p *planner) findsData() bool {
	return slices.ContainsFunc(p.inv.Objects, func(ref kube.Ref) bool {
		if ref.Type() != kube.Claim && ref.Type() != kube.StatefulSet && !isCustom(ref) {
			return false
		}
		live, err := p.get(ref)
		if live != nil && lists(p.inv.Unused, ref) {
			_, used, err := p.userOf(live)
			return used || err != nil
		}
		return live != nil || err != nil
	})
}

// mayUse reports whether the version may give a claim to a pod. Nothing says what an operator makes of a custom object.
func (d Desired) mayUse(claim kube.Ref) bool {
	return slices.ContainsFunc(d.Objects, func(object kube.Object) bool {
		mounts := slices.ContainsFunc(kube.PodOf(object).List("spec", "volumes"), func(volume kube.Object) bool {
			return volume.Text("persistentVolumeClaim", "claimName") == claim.Name
		})
		return mounts || isCustom(object.Ref()) || makesClaim(object, claim) != nil
	})
}

// keepsPasswords reports whether a hook's Secret that is there already is to keep its values.
func (v *inventory) keepsPasswords(hook kube.Object) bool {
	return v.onlyInstalls(hook) && (v.Served || v.Change.FindsData)
}

// againAnnotation says whether an install's Job may run again on the data that a removal has kept: "true" or "false".
const againAnnotation = "lodestar/run-again"

// repeat is what an install does with one of its Jobs.
type repeat int

const (
	runs repeat = iota
	leftOut
	// undecided is for a Job whose work may lie both in what the removal kept and in what it deleted.
	undecided
)

func undoesRemoval(d Desired, v *inventory) bool { return v.Served && (v.Change.Back || d.Reverts) }

// repeatOf is for a Job that only an install runs. To write the values that a removal has deleted
// takes rights, so if the chart gives any pod an account, a Job with none only worked on the data.
func repeatOf(job kube.Object, d Desired, v *inventory) repeat {
	hasAccount := func(work kube.Object) bool { return kube.PodOf(work).Text("spec", "serviceAccountName") != "" }
	mayHaveLostWork := v.LostWork && (hasAccount(job) || !slices.ContainsFunc(d.Objects, hasAccount))
	mountsData := slices.ContainsFunc(kube.PodOf(job).List("spec", "volumes"), func(volume kube.Object) bool { return volume["persistentVolumeClaim"] != nil })
	switch said := job.Annotation(againAnnotation); {
	case !v.Served || !v.Change.FindsData || said == "true":
		return runs
	case said == "false":
		return leftOut
	case !undoesRemoval(d, v):
		return runs
	case !mayHaveLostWork:
		return leftOut
	case mountsData:
		return undecided
	}
	return runs
}

// vetRepeats refuses to undo a removal, before the first write, if either choice for a Job may be wrong.
func vetRepeats(p *planner) error {
	for _, hook := range p.want.hooks {
		isInstallsJob := runsOnce(hook.Ref()) && p.inv.willRun(hook) && p.inv.onlyInstalls(hook)
		if isInstallsJob && repeatOf(hook, p.Desired, p.inv) == undecided {
			return fmt.Errorf(`%v may have written values that the removal deleted, and mounts data that it kept; `+
				`deploy the release to run it again, or with the annotation %s: "false" to leave it out`, hook.Ref(), againAnnotation)
		}
	}
	return nil
}

// hasServedItsInstall reports whether a hook is left out, since its work is in the data that a removal has kept.
func (p *planner) hasServedItsInstall(hook, live kube.Object) bool {
	switch {
	case !p.inv.onlyInstalls(hook):
		return false
	case runsOnce(hook.Ref()):
		return repeatOf(hook, p.Desired, p.inv) != runs
	}
	return undoesRemoval(p.Desired, p.inv) && kube.IsData(live) && !live.Deleting()
}

// markToKeep gives a hook's object the marks by which a removal keeps it, since the hook's event may not have come since it got them.
func (p *planner) markToKeep(hook kube.Object) error {
	if !kube.IsData(hook) && !hook.Kept() || p.want.isOrdinaryToo(hook) {
		return nil
	}
	live, _ := p.own(hook.Ref()) // the next plan tries again
	mark := func(name string) error {
		return p.optional(kube.Patch(live, hook.Annotation(name), "metadata", "annotations", name), "", "a removal may delete it")
	}
	switch {
	case live == nil:
	case hook.Kept() && !live.Kept():
		return mark("helm.sh/resource-policy")
	case kube.IsData(hook) && !kube.IsData(live):
		return mark("helm.sh/hook")
	}
	return nil
}
