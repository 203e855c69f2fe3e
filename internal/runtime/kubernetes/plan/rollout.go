package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"lodestar/internal/runtime/kube"
)

// rollOut plans for an instance. One at a time holds an app. Another may still be alive, on a machine that was frozen or cut off.
func (p *planner) rollOut() error {
	holds := p.inv.Holder == p.Holder && p.inv.Generation <= p.Generation
	if p.Stopped {
		return p.undoLateWrite()
	} else if !holds && p.was.Begun {
		return p.standBy()
	}
	p.want = p.place()
	if !holds {
		if err := p.takeOver(); err != nil {
			return err
		}
	}
	p.out.Memory.Begun, p.out.Persists = holds, p.inv.Change.Event == rollback
	if !holds && p.out.Persists && p.undoAdmission() {
		return errAdmission
	}
	defer p.save()
	return p.converge()
}

// takeOver begins a change, unless it is refused. Nothing has been written then, so there is nothing to revert.
func (p *planner) takeOver() error {
	if p.inv.Generation > p.Generation {
		return fmt.Errorf("generation %d has been applied, which is newer than %d", p.inv.Generation, p.Generation)
	}
	resumes := p.inv.Change.Version == p.Version
	p.inv.begin(p.Desired)
	if !resumes && p.inv.Change.Event == install {
		p.beginInstall()
		if err := vetRepeats(p); err != nil {
			return err
		}
	} else if !resumes && p.inv.Change.Event == upgrade && p.want.hasWork {
		if err := p.noteScales(); err != nil {
			return err
		}
	}
	for _, object := range p.want.owned() {
		if lists(p.inv.Objects, object.Ref()) {
			p.inv.add(object.Ref())
		}
	}
	if resumes || p.Reverts || !p.inv.Change.isNew() {
		return nil
	}
	return p.vet()
}

// standBy plans for an instance that no longer holds its app. It ends once the objects are another version's, and
// the next asks the controllers. While another machine holds the same version, they will stop one of the two.
// If this one stays as the last good one, it has to begin again, since its pods pull from the other.
func (p *planner) standBy() error {
	if err := p.undoLateWrite(); err != nil {
		return err
	}
	// Release 2.0 names that holder after a late write. To start again with no inventory would be to install again.
	isOthers := p.inv.Change.Version != p.Version || p.inv.Holder == "overwritten"
	if p.inv.exists() && (isOthers || p.LastGood && p.waited("the other holder") > p.WallDeadline()) {
		return ErrOvertaken
	}
	p.want = p.place()
	_, err := p.apart(p.examine)
	return err
}

// undoLateWrite deletes what the instance created after it was overtaken, if no inventory lists it. Nobody else would.
func (p *planner) undoLateWrite() error {
	stray := p.was.Unfenced
	if owner(stray) != p.App || lists(p.inv.Objects, stray.Ref()) || p.waited("the late write") > p.patience() {
		return nil
	}
	live, err := p.get(stray.Ref())
	if live.UID() == stray.UID() && !live.Deleting() {
		err = p.discard(live, "which was made too late")
	}
	p.out.Memory.Unfenced = stray
	return kube.NotYet(about(stray.Ref(), err))
}

// converge takes the cluster to the version in Helm's order. Each stage waits until those before it
// are seen to be done, except in a return to a good version: one object must not keep its workload away.
func (p *planner) converge() error {
	var verdict error
	stage := func(step func() error) {
		if verdict == nil || p.out.Persists {
			verdict = sum(verdict, step())
		}
	}
	p.dropUnstarted()
	stage(func() error { return sum(p.want.unplaced, each(p.want.owned(), p.claim)) })
	p.inv.Unused = slices.DeleteFunc(p.inv.Unused, p.mayUse)
	stage(p.putNamespaces)
	stage(func() error { return each(slices.Concat(p.want.definitions, p.want.environments), p.put) })
	stage(func() error { return each(p.want.hooks, p.restoreHook) })
	for _, hook := range p.want.hooks {
		p.redirectStanding(hook)
		p.aside(func() error { return makeUpFor(p, hook) })
	}
	if verdict != nil && !p.out.Persists {
		return verdict
	}
	if err := p.runHooks("pre-" + p.inv.Change.Event); err != nil {
		return sum(verdict, err)
	}
	for _, objects := range p.turns() {
		stage(func() error { return each(objects, p.put) })
	}
	if unready := p.examine(); verdict == nil {
		verdict = p.conclude(unready)
	}
	// What is in the way goes before the writes that need its room.
	pruning, untidy := p.apart(func() error { return p.prune(p.pruningFor(verdict)) })
	for i := range pruning {
		pruning[i].Aside = true
	}
	p.out.Actions, p.out.Untidy = append(pruning, p.out.Actions...), untidy
	if verdict == nil {
		p.forgetScales()
		p.out.OlderImages, p.out.Unrestarted = p.olderImages(), p.unrestarted()
		p.out.Left, p.out.Overwritten = p.unpruned(), few(slices.Clone(p.inv.Change.Lost))
	}
	return verdict
}

// conclude follows the apply of every object.
func (p *planner) conclude(unready error) error {
	if unready == nil || p.podsMayAwaitHooks() {
		if err := p.runHooks("post-" + p.inv.Change.Event); err != nil {
			return err
		}
	}
	if unready != nil {
		return unready
	}
	if err := sum(p.storeDeleteHooks(), each(p.want.objects, p.listOwnSetsClaims), each(p.want.hooks, p.markToKeep)); err != nil {
		return kube.NotYet(err)
	}
	p.out.Memory.JustReady = p.want.hasWork && !p.inv.Change.Ready
	p.inv.succeed()
	if p.LastGood {
		p.inv.CalledOff = 0
		// A Job that is now pruned runs again on its return, since what it wrote to may be pruned too.
		maps.DeleteFunc(p.inv.Ran, func(name string, _ jobRun) bool {
			return !slices.ContainsFunc(p.want.refs, func(ref kube.Ref) bool { return ref.String() == name })
		})
	}
	return nil
}

// pruningFor says which of the objects that the version lacks are to go now. Most wait until it is
// ready, since earlier pods need them. But if the last good version has come back and is not
// ready, what the failed one left may be the cause: a policy, or a workload that takes its room.
func (p *planner) pruningFor(verdict error) *pruning {
	blocked := verdict != nil && p.LastGood && !p.inv.Change.Ready
	if verdict == nil || blocked && p.waited("the revert") > p.patience() {
		return &pruning{onTrial: !p.LastGood, due: func(_ kube.Ref, live kube.Object) bool { return !isData(live) }}
	}
	var needed []string
	for _, object := range p.want.objects {
		needed = append(needed, exclusives(object)...)
	}
	return &pruning{due: func(ref kube.Ref, live kube.Object) bool {
		return governs(ref) || slices.ContainsFunc(exclusives(live), func(name string) bool { return slices.Contains(needed, name) })
	}}
}

// claim lists an object in the inventory, if it is the app's to change.
func (p *planner) claim(object kube.Object) error {
	ref := object.Ref()
	if lists(p.inv.Objects, ref) {
		return nil
	}
	live, err := p.own(ref)
	if err != nil {
		return err
	}
	if live != nil && !live.Deleting() {
		if err := p.keepOriginal(live); err != nil {
			return err
		}
		p.inv.HandedOver, p.inv.Adopted = including(p.inv.HandedOver, ref), including(p.inv.Adopted, ref)
	} else if ref.Type() == kube.Claim && p.inv.Change.Event == install && !p.inv.Change.Ready {
		p.inv.Unused = including(p.inv.Unused, ref)
	}
	p.inv.add(ref)
	return nil
}

var errAdmission = kube.NotYet(errors.New("a later version's webhooks and policies are being undone"))

// undoAdmission undoes a later version's webhooks and policies before all else, and reports whether there
// is any to undo. They may refuse every other write, even the inventory's. What the server would refuse here
// is left for its usual turn.
func (p *planner) undoAdmission() bool {
	for _, ref := range p.inv.Objects {
		if !isAdmission(ref) {
			continue
		}
		planned, _ := p.apart(func() error {
			if at := slices.IndexFunc(p.want.objects, func(object kube.Object) bool { return object.Ref().Same(ref) }); at >= 0 {
				return p.put(p.want.objects[at])
			} else if lists(p.want.refs, ref) {
				return nil
			}
			_, err := p.letGo(ref, &pruning{due: func(kube.Ref, kube.Object) bool { return true }})
			return err
		})
		if len(planned) > 0 {
			if _, err := p.try(planned[0].Write, "admission"); err == nil {
				p.out.Actions = append(p.out.Actions, planned...)
			}
		}
	}
	return len(p.out.Actions) > 0
}
