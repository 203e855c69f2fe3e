package plan

import (
	"cmp"
	"errors"

	"lodestar/internal/runtime/kube"
)

// An operator acts once on a Backup, a Workflow or a VolumeSnapshot, when it is made. A hook of
// such a kind that was applied over the last one would keep its finished status, and do nothing.

// isMadeAnew reports whether a hook's policy has it replace the custom object that an earlier event left. Built-in
// kinds need not be, since an apply gives them all that a new one would have. hook-succeeded leaves only a snapshot.
func isMadeAnew(hook, live kube.Object) bool {
	isKept := live.Kept() || hook.Kept()
	return isCustom(hook.Ref()) && isHook(live) && !isKept && (hook.DeletedBeforeCreation() || hook.DeletedWhen("hook-succeeded"))
}

// clearForHook deletes that object. While it owns a workload, it is a hook that is running, or a database.
func clearForHook(p *planner, hook, live kube.Object) error {
	if err := p.couldCreate(hook); err != nil {
		return err
	}
	work, found, err := p.workloadUnder(live)
	switch {
	case p.Abandon:
	case found:
		return notYet("waiting for %v, which the earlier one owns, to end, unless --abandon gives it up; helm.sh/resource-policy: keep has it updated in place", work)
	case err != nil:
		return err
	}
	return p.discard(live, "to make another of its name")
}

// workloadUnder finds one that an object owns, and that is not over.
func (r *reader) workloadUnder(live kube.Object) (work kube.Ref, found bool, failure error) {
	for _, kind := range workloadKinds {
		workloads, err := r.list(kind, live.Ref().Namespace, "")
		if !errors.Is(err, kube.ErrForbidden) {
			failure = cmp.Or(failure, err)
		}
		for _, workload := range workloads {
			if kube.Owns(live, workload) && !kube.IsOver(workload) && !workload.Deleting() {
				return workload.Ref(), true, nil
			}
		}
	}
	return work, false, failure
}
