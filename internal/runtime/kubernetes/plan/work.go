package plan

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"lodestar/internal/runtime/kube"
)

// customWork is what can be seen of the work that an operator does for a custom hook.
type customWork struct {
	progress kube.Progress
	// owned is a workload under the hook that is not over, or is zero.
	owned kube.Ref
	// serves is set if the hook may be a part of the app, and such a workload is not meant to end.
	serves bool
	// lasts is set if that is known from the workload itself, and not only from the hook's saying that it is ready.
	lasts bool
}

// workOf goes by the workloads under a hook and, unless it may be a database, by its status.
func (r *reader) workOf(hook kube.Object) (work customWork, _ error) {
	saysReady := hook.Is("Ready") && !isRemovals(hook) // a removal's is no server
	workloads, err := r.workloadsUnder(hook)
	for _, workload := range workloads {
		if !kube.IsOver(workload) {
			work.owned, work.serves = workload.Ref(), work.serves || (!kube.Ends(workload) || saysReady) && !isOneOff(hook)
			work.lasts = work.lasts || !kube.Ends(workload)
		} else if work.progress != kube.Succeeded { // a failure may have been tried again
			work.progress = kube.ProgressOf(workload)
		}
	}
	switch said := kube.ProgressOf(hook); {
	case work.serves:
		work.progress = kube.Unreported
	case work.owned != kube.Ref{}:
		work.progress = kube.Working
	case said.IsOver() || said == kube.Working && isOneOff(hook):
		work.progress = said
	}
	return work, err
}

// workloadsUnder lists those that a custom object owns, by itself or through other custom objects.
func (r *reader) workloadsUnder(above kube.Object) (found []kube.Object, failure error) {
	for _, kind := range workloadKinds {
		workloads, err := r.list(kind, above.Ref().Namespace, "")
		if !errors.Is(err, kube.ErrForbidden) {
			failure = cmp.Or(failure, err)
		}
		found = append(found, those(workloads, func(workload kube.Object) bool {
			return !workload.Deleting() && r.isUnder(workload, above, mostOwners)
		})...)
	}
	return found, failure
}

// isUnder takes an owner that cannot be read for the same operator's, if its kind is of the same group and the work will end.
func (r *reader) isUnder(object, above kube.Object, depth int) bool {
	return kube.Owns(above, object) || depth > 0 && slices.ContainsFunc(ownersOf(object), func(between ownerRef) bool {
		if !isCustom(between.Ref) {
			return false
		}
		live, err := r.get(between.Ref)
		if err != nil {
			return groupOf(between.Ref) == groupOf(above.Ref()) && kube.Ends(object) && !kube.IsOver(object)
		}
		return live.UID() == between.uid && r.isUnder(live, above, depth-1)
	})
}

// isUnawaited reports whether other hooks may start while a custom one is at work.
func isUnawaited(live kube.Object) bool {
	return live.Annotation(waitAnnotation) == "false" || live.Kept() && !isOneOff(live)
}

// isStanding reports whether a custom hook is from an install that has succeeded, and no upgrade makes it again.
// It has become a part of the app, whatever its pods are like: a virtual machine's is never restarted either.
func isStanding(live kube.Object, v *inventory) bool {
	run := live.Annotation(runAnnotation)
	isPast := strings.HasSuffix(run, install) && len(v.Good) > 0 && (v.Change.Event != install || v.Change.Ready)
	return isPast && !isOneOff(live) && !runsAround(live, upgrade)
}

// customHooks names the wait of one event's hooks for those at work.
const customHooks = "custom hooks"

// timeCustomHooks keeps a rollback's waits going in every plan of an event, so that none begins again after each Job.
func timeCustomHooks(p *planner) {
	if p.inv.Change.Event != rollback {
		return
	}
	p.waited(customHooks)
	for _, ref := range p.inv.Objects {
		if !isCustom(ref) || p.want.isOrdinaryToo(ref.Object()) {
			continue
		}
		if live, _ := p.own(ref); live != nil { // one that cannot be read is not awaited
			p.waited(customHooks, live.UID())
		}
	}
}

// hasOutwaited reports whether a rollback has waited long enough for a custom hook, given what awaitHook said of it.
// Its hooks are dropped when its patience ends, so they start beside a slow backup once that has had half of the time that was left.
func hasOutwaited(p *planner, live kube.Object, wait error) bool {
	return wait != nil && p.inv.Change.Event == rollback && p.waited(customHooks, live.UID()) >= p.patience()-p.waited(customHooks)
}

// noticeWait is how long an operator has to begin on a rollout's hook, before the next may start beside it.
const noticeWait = 5 * time.Second

// followCustomHook is kube.ErrNotYet until a hook that was just made shows work, or has had the time to. From then on awaitHook
// sees it. As with Helm, a rollout does not wait for its last hook to end. A removal does, since it is about to delete what that works on.
func followCustomHook(p *planner, live kube.Object, event string) error {
	p.inv.Cleared = slices.DeleteFunc(p.inv.Cleared, live.Ref().Same)
	mayCollide := slices.ContainsFunc(p.want.hooks, func(other kube.Object) bool {
		isWork := runsOnce(other.Ref()) || isCustom(other.Ref()) && isOneOff(other)
		return isWork && p.inv.willRun(other) && !other.Ref().Same(live.Ref())
	})
	if isUnawaited(live) || !p.isRemoval() && !mayCollide && !live.DeletedWhen("hook-succeeded") {
		return nil
	}
	work, err := p.workOf(live)
	switch {
	case err != nil:
		return err
	case !p.isRemoval():
		isSilent := work.progress == kube.Unreported && !work.serves && (isOneOff(live) || len(live.Map("status")) == 0)
		if isSilent && p.waited("the work of", live.UID()) < min(noticeWait, p.grace()) {
			return errUnnoticed
		}
	case work.progress == kube.Failed:
		return cmp.Or(p.retryHook(live, event), errors.New("it failed"))
	case work.progress == kube.Working:
		return notYet("it has not completed")
	case work.progress == kube.Unreported:
		// A purge cannot be undone, so it does not take silence for success where the kind has a status to give.
		mayReport, _ := kube.Reports(p.askOfKind(Define, live.Ref()).Object, live.Ref().APIVersion)
		if p.Purge && mayReport && len(live.Map("status")) == 0 || p.waited("the work of", live.UID()) < p.grace() {
			return errUnnoticed
		}
	}
	return nil
}

var errUnnoticed = kube.NotYet(errors.New("its operator has yet to begin on it"))
