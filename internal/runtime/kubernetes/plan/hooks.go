package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestar/internal/runtime/kube"
)

const (
	preDelete, postDelete = "pre-delete", "post-delete"
	// runAnnotation tells a hook that was made for this event from one that an earlier one left.
	runAnnotation = "lodestar/run"
)

func isHook(object kube.Object) bool { return len(object.HookEvents()) > 0 }

func hasEvent(hook kube.Object, event string) bool { return slices.Contains(hook.HookEvents(), event) }

// runsAround reports whether a hook runs before or after an install, an upgrade, a rollback or a deletion.
func runsAround(hook kube.Object, event string) bool {
	return hasEvent(hook, "pre-"+event) || hasEvent(hook, "post-"+event)
}

// isRemovals reports whether a removal has made a hook's object.
func isRemovals(live kube.Object) bool {
	run := live.Annotation(runAnnotation)
	return strings.HasSuffix(run, preDelete) || strings.HasSuffix(run, postDelete)
}

func (v *inventory) willRun(hook kube.Object) bool { return runsAround(hook, v.Change.Event) }

func deleteHooks(hooks []kube.Object) []kube.Object {
	return those(hooks, func(hook kube.Object) bool { return runsAround(hook, "delete") })
}

// podsMayAwaitHooks reports whether the post- hooks are to run although the objects are not ready. As
// a rule they wait, as with helm --wait, or a broken upgrade would run its migrations. But Helm by default
// runs them at once, so an install's pods may wait for one, as may a pod that is held by an init container.
func (p *planner) podsMayAwaitHooks() bool {
	event := "post-" + p.inv.Change.Event
	if p.inv.Change.isDone(event) || len(p.want.hooksOf(event)) == 0 || p.waited("readiness") < p.patience() {
		return false
	}
	return p.inv.Change.Event == install || slices.ContainsFunc(p.want.objects, func(object kube.Object) bool {
		if kube.PodOf(object) == nil {
			return false
		}
		pods, _ := p.ownPods(object.Ref().Namespace) // examine reports a failure
		return slices.ContainsFunc(pods, kube.Initializing)
	})
}

// hooksOf lists an event's hooks in Helm's order. Among equal weights, a Job comes after the account and settings that it needs.
func (r release) hooksOf(event string) []kube.Object {
	hooks := those(r.hooks, func(hook kube.Object) bool { return hasEvent(hook, event) })
	slices.SortStableFunc(hooks, func(x, y kube.Object) int {
		return cmp.Or(cmp.Compare(x.HookWeight(), y.HookWeight()), hookRank(x)-hookRank(y), strings.Compare(x.Ref().Name, y.Ref().Name))
	})
	return hooks
}

// hookRank leaves it to their names whether a custom object comes before a Job or after it. Either may need the other.
func hookRank(hook kube.Object) int {
	if isCustom(hook.Ref()) {
		return workloadRank
	}
	return rank(hook)
}

func hookName(hook kube.Object, event string) string {
	return fmt.Sprintf("the %s hook %v", event, hook.Ref())
}

// runHooks runs an event's hooks one by one, and is nil once they are over. A failure fails an install or an
// upgrade, and holds up a removal before it has deleted anything. What undoes a failure goes on without them.
func (p *planner) runHooks(event string) error {
	hooks, change := p.want.hooksOf(event), &p.inv.Change
	if len(hooks) == 0 {
		return nil
	}
	if !change.isDone(event) && change.Failure == "" {
		var err error
		timeCustomHooks(p)
		for i := 0; i < len(hooks) && err == nil; i++ {
			err = p.runHook(hooks[i], event)
		}
		switch {
		case err == nil:
			p.inv.finish(event)
		case event == preDelete && !change.Back:
			return fmt.Errorf("unless a later --abandon calls it off, it waits for %w", err)
		case change.isNew() && isLasting(err):
			change.Failure = WithoutSecrets(err.Error(), p.Secrets)
		case change.isNew():
			return err
		case (!isLasting(err) || len(p.out.Actions) > 0) && p.waited(event) < p.patience(): // it may lack what is about to be written
			return kube.NotYet(err)
		default:
			p.note("going on without the hooks: %v", err)
			p.inv.finish(event)
		}
	}
	for _, hook := range slices.Backward(hooks) {
		p.clearHook(hook, event)
	}
	if !change.isDone(event) {
		return errors.New(change.Failure)
	}
	return nil
}

// runHook is kube.ErrNotYet until a hook has been made and, if it runs, has ended.
func (p *planner) runHook(hook kube.Object, event string) error {
	name, run := hookName(hook, event), p.inv.Change.Run+" "+event
	if p.inv.Change.isDone(name) {
		return nil
	}
	live, err := p.own(hook.Ref())
	switch {
	case err != nil:
	case p.hasServedItsInstall(hook, live):
		p.note("left out %s, since the app's data is from an earlier install", name)
		p.inv.finish(name)
		return nil
	case live.Annotation(runAnnotation) != run && isCustom(live.Ref()) && hasOutwaited(p, live, p.awaitHook(live)):
		p.note("left out %s, since the earlier one is still at work", name)
		p.inv.finish(name)
		return nil
	case live.Annotation(runAnnotation) != run:
		err = p.startHook(hook.Clone(), live, run)
	case runsOnce(hook.Ref()):
		err = p.followHook(hook, live, event)
	case isCustom(hook.Ref()):
		err = followCustomHook(p, live, event)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	p.note("ran %s", name)
	p.inv.finish(name)
	return nil
}

func (r release) isOrdinaryToo(hook kube.Object) bool {
	return slices.ContainsFunc(r.objects, func(object kube.Object) bool { return object.Ref().Same(hook.Ref()) })
}

func (p *planner) startHook(manifest, live kube.Object, run string) error {
	if err := sum(p.awaitHooks(), p.claim(manifest)); err != nil {
		return err
	}
	switch {
	case live.Deleting():
		return errLeaving
	case live != nil && runsOnce(live.Ref()):
		return p.makeRoom(live)
	case remakes(p, manifest, live):
		return clearForHook(p, manifest, live)
	case manifest.Ref().Type() == kube.Job:
		delete(manifest.Map("spec"), expiry)
	case live.Ref().Type() == "Secret" && p.inv.keepsPasswords(manifest): // the kept claims need those passwords
		p.note("%v keeps the values of an earlier install, until a purge", live.Ref())
		for key, value := range live.Map("data") {
			manifest.Set(value, "data", key)
		}
	}
	leaveFilledKeys(manifest, live)
	markDisposable(manifest, live)
	manifest.Annotate(runAnnotation, run)
	manifest.Annotate(stampAnnotation, p.Version)
	if manifest.Ref().Type() == kube.Job {
		return p.createUnstarted(manifest)
	}
	return p.apply(manifest, live)
}

func (p *planner) followHook(hook, live kube.Object, event string) error {
	if live.Is("Complete") || live.Text("status", "phase") == "Succeeded" {
		return nil
	}
	explain := func(state string) error {
		return errors.New(strings.Join(append([]string{state}, p.troublesBeside(live)...), ": "))
	}
	if kube.IsOver(live) {
		return cmp.Or(p.retryHook(live, event), explain("it failed"))
	}
	if pullsFromElsewhere(hook, live) {
		if begun, err := p.hasBegun(live); err != nil {
			return err
		} else if !begun {
			return p.discard(live, "which expects its image from another machine")
		}
	}
	if isUnstarted(live) && hook.Get("spec", "suspend") != true {
		return p.start(live)
	}
	p.redirect(live)
	return kube.NotYet(explain("it has not completed"))
}

// retryHook discards a failed pre-delete hook after each deadline, and is otherwise nil. Nobody may be there to try a removal again.
func (p *planner) retryHook(live kube.Object, event string) error {
	if event == preDelete && p.waited("another try", live.UID()) > p.WallDeadline() {
		return p.discard(live, "to run it again")
	}
	return nil
}

// clearHook follows the delete policy of a hook whose event is over. One that was given up before it began must not run later.
func (p *planner) clearHook(hook kube.Object, event string) {
	policy := "hook-failed"
	succeeded := p.inv.Change.isDone(hookName(hook, event))
	if succeeded {
		policy = "hook-succeeded"
	}
	live, _ := p.own(hook.Ref()) // the next plan tries again
	if live.Annotation(runAnnotation) != p.inv.Change.Run+" "+event || live.Deleting() {
		return
	}
	givenUp := !succeeded && runsOnce(live.Ref()) && !kube.IsOver(live)
	if (hook.DeletedWhen(policy) || givenUp) && !kube.HoldsData(hook.Ref()) && !p.inv.isAdopted(hook.Ref()) {
		p.aside(func() error { return p.destroy(live, "") })
	} else if succeeded {
		p.letExpire(hook, live)
	}
}

// awaitHooks is kube.ErrNotYet while any hook is at work, such as that of a rollout which was displaced.
// Two migrations must not run at once, whatever their names, so one that has yet to begin is deleted.
func (p *planner) awaitHooks(except ...kube.Ref) error {
	var errs []error
	for _, ref := range p.inv.Objects {
		var err error
		switch {
		case lists(except, ref):
		case runsOnce(ref):
			var live kube.Object
			if live, err = p.own(ref); isOpenHook(live) {
				err = p.discard(live, "a hook that is given up")
			}
		case isCustom(ref) && !p.want.isOrdinaryToo(ref.Object()):
			live, _ := p.own(ref) // what serves it may be down, and a hook may be needed to mend that
			if !isUnawaited(live) && !isStanding(live, p.inv) {
				err = p.awaitHook(live)
			}
			if hasOutwaited(p, live, err) {
				err = nil
			}
		}
		if !isLasting(err) {
			errs = append(errs, about(ref, err))
		}
	}
	return sum(errs...)
}

func isOpenHook(live kube.Object) bool {
	return runsOnce(live.Ref()) && live.Annotation(runAnnotation) != "" && !kube.IsOver(live) && !live.Deleting()
}

// awaitHook keeps a hook that is at work from being deleted. Nothing tells a slow one from a hung one, so only an operator gives it up.
func (p *planner) awaitHook(live kube.Object) error {
	var begun bool
	var err error
	switch {
	case p.Abandon:
	case isOpenHook(live):
		begun, err = p.hasBegun(live)
	case isCustom(live.Ref()) && live.Annotation(runAnnotation) != "" && !live.Deleting() && (!p.isRemoval() || !isStanding(live, p.inv)):
		var work customWork
		work, err = p.workOf(live)
		begun = work.progress == kube.Working
	}
	if begun {
		return notYet("waiting for an earlier rollout's hook to end, unless --abandon gives it up")
	}
	return err
}

// restoreHook gives a hook that runs nothing, such as a ConfigMap, the content that it had under the version that
// has come back. A later version's upgrade may have written it, and no rollback event need. One that only an
// install makes, such as a password, was never this version's to write, unless a version that is being undone did.
func (p *planner) restoreHook(hook kube.Object) error {
	if p.inv.Change.Event != rollback || p.inv.Change.Ready || runsOnce(hook.Ref()) || p.inv.willRun(hook) {
		return nil
	}
	live, err := p.get(hook.Ref())
	if owner(live) != p.App || live.Deleting() || writer(live) == p.Version || p.want.isOrdinaryToo(hook) || p.inv.isAdopted(hook.Ref()) {
		return err
	}
	earlier := p.inv.Good[:max(0, slices.Index(p.inv.Good, p.Version))]
	isUndone := writer(live) != "" && !slices.Contains(earlier, writer(live)) && !strings.HasSuffix(live.Annotation(runAnnotation), install)
	if !runsAround(hook, upgrade) && !isUndone {
		return nil
	}
	if !isCustom(hook.Ref()) {
		return p.applyOutOfTurn(hook, live)
	}
	if serves, err := servesVersion(p, hook, live); !serves {
		return err
	}
	return p.unlessLasting(p.applyOutOfTurn(hook, live), fmt.Sprint(hook.Ref(), " stays as a later version left it"))
}

// applyOutOfTurn applies a hook for no event.
func (p *planner) applyOutOfTurn(hook, live kube.Object) error {
	manifest := hook.Clone()
	leaveFilledKeys(manifest, live)
	markDisposable(manifest, live)
	manifest.Annotate(stampAnnotation, p.Version)
	return p.apply(manifest, live)
}
