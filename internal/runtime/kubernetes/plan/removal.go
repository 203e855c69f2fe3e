package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/runtime/kube"
)

// removal is what a removal needs of the last good version, which it is not given.
type removal struct {
	Hooks    []kube.Object `json:"hooks"`
	Deadline time.Duration `json:"deadline"`
}

const removalKey = "removal"

// removalRef names the Secret that holds it. Hooks may be Secrets themselves.
func (d Desired) removalRef() kube.Ref {
	ref := d.InventoryRef()
	ref.Kind = "Secret"
	return ref
}

func (p *planner) storeDeleteHooks() error {
	hooks, ref := deleteHooks(p.want.hooks), p.removalRef()
	if len(hooks) == 0 {
		return nil
	}
	text, secret := encodeKey(removal{hooks, p.Deadline}), p.placed(ref.Object(), true)
	secret.Set(text, "data", removalKey)
	stored, err := p.get(ref)
	if err == nil && stored == nil {
		_, err = p.try(kube.Apply(secret), "store")
	}
	if errors.Is(err, kube.ErrNoRight) {
		p.note("no delete hook will run: %v", err)
		return nil
	} else if err != nil {
		return about(ref, err)
	}
	p.inv.Objects = including(p.inv.Objects, ref)
	if stored.Text("data", removalKey) == text {
		return nil
	}
	p.do("", kube.Apply(secret))
	return about(ref, errApplying)
}

// loadDeleteHooks points them at this machine for the images that it has. The one that stored them may be down.
func (p *planner) loadDeleteHooks() error {
	ref := p.removalRef()
	if !lists(p.inv.Objects, ref) || p.isForced() { // the account may have no right to Secrets
		return nil
	}
	secret, err := p.own(ref)
	if p.Rollback && errors.Is(err, kube.ErrNoRight) { // no hook holds up the undoing of an install
		return nil
	} else if secret == nil {
		return about(ref, err)
	}
	var stored removal
	if err := decodeKey(secret, removalKey, &stored); err != nil {
		return fmt.Errorf("%v has the delete hooks, and is damaged: %w; another remove with --abandon goes on without them", ref, err)
	}
	p.want.hooks, p.Deadline = stored.Hooks, stored.Deadline
	for _, hook := range stored.Hooks {
		p.pullFromHere(hook)
	}
	return nil
}

// remove is the plan for nothing, which is Helm's uninstall.
func (p *planner) remove() error {
	switch v := p.inv; {
	case v.CalledOff == p.Generation:
		p.out.CalledOff, p.out.Left = true, "it was stuck, and a later --abandon called it off; what it had not deleted stays in Kubernetes"
		return nil
	case v.Generation > p.Generation || v.Reverted >= p.Generation:
		return nil
	case v.CalledOff != 0 && p.Rollback: // the site took it for an install, and to undo that would finish the removal without its hook
		p.out.Left = "its objects stay in Kubernetes, since their removal was called off"
		return nil
	case v.exists():
		if err := p.takeDown(); err != nil {
			return err
		}
	}
	p.out.Left, p.out.OlderImages = p.leftovers(), []string{}
	return nil
}

// isForced reports whether a removal goes on without its hooks, and whatever claims it cannot see. --abandon also
// waives a required generation, so it means that only after another removal of the app was stuck.
func (p *planner) isForced() bool { return p.isRemoval() && p.Abandon && p.inv.CalledOff != 0 }

func (p *planner) takeDown() error {
	v, err := p.inv, p.loadDeleteHooks()
	v.beginRemoval(p.Desired)
	if p.isForced() { // other machines may be at the same removal, and not have been told
		v.finish(preDelete)
		v.finish(postDelete)
	}
	if err == nil {
		// The app's own webhooks go first, unless a hook that may fail is yet to find the app whole.
		if (v.Change.Back || v.Change.isDone(preDelete) || len(p.want.hooksOf(preDelete)) == 0) && p.undoAdmission() {
			return errAdmission
		}
		err = p.finishHooks()
	}
	var isStuck bool
	if err != nil {
		isStuck = p.waited("the removal's hooks") > p.patience() || isLasting(err)
		err = kube.NotYet(err) // a hook that has failed runs again
	} else {
		err = p.dismantle()
		isStuck = p.waited("the removal") > p.WallDeadline() || isLasting(err)
	}
	switch {
	case err == nil && len(v.Objects) == 0:
		p.do("", kube.DeleteUnchanged(v.stored))
		return nil
	case err != nil && isStuck && p.Yields:
		err = p.callOff(err)
	}
	p.save()
	return err
}

// callOff takes the place of a removal's other writes. A hook that was left open might yet take the app apart.
func (p *planner) callOff(why error) error {
	p.note("calling the removal off: %v", why)
	p.out.Actions, p.Abandon = nil, true
	if err := p.awaitHooks(); err != nil {
		return err
	}
	// Reverted stops a machine that hears of the removal only later, even one of release 2.0.
	p.inv.CalledOff, p.inv.Reverted = p.Generation, p.Generation
	return notYet("it is being called off")
}

// finishHooks is nil once a removal may begin to delete.
func (p *planner) finishHooks() error {
	// What undoes an install leaves a hook that is at work, and does not wait for it.
	if err := p.runHooks(preDelete); err != nil || p.inv.Good == nil || p.inv.Change.Back {
		return err
	}
	return p.awaitHooks()
}

func (v *inventory) beginRemoval(d Desired) {
	wasHeld, undoes := v.Holder != "", !d.Purge && (d.Rollback || v.Generation == d.Generation)
	v.Served = !d.Purge && (v.Served || wasHeld && len(v.Good) > 0 && v.Generation != d.Generation)
	// The app has run on since a removal was called off, so what that one's hooks did is out of date.
	startsAfresh := wasHeld || v.CalledOff == v.Generation
	v.pass(d.Generation, "")
	if startsAfresh {
		v.Change = change{Run: fmt.Sprint("removal ", d.Generation), Back: undoes}
	} else if d.Purge {
		v.Change.Back = false
	}
	if wasHeld && (undoes || d.GivesBack && !d.Purge) {
		v.Adopted, v.Marks = slices.Clone(v.HandedOver), slices.DeleteFunc(v.Marks, mark.isReady)
	}
}

func (p *planner) dismantle() error {
	v := p.inv
	prune := func(due func(kube.Ref, kube.Object) bool) error {
		return p.prune(&pruning{due: func(ref kube.Ref, live kube.Object) bool { return (p.Purge || !isData(live)) && due(ref, live) }})
	}
	v.Good, v.Ran, v.Scales, v.Taken = nil, nil, map[string]int64{}, map[string]int64{}
	clear(v.Before)
	if err := p.restoreMarks(); err != nil {
		return err
	}
	v.Marks = nil
	// Hooks need the app's variables, and perhaps other hooks' objects, to the end.
	if err := prune(func(ref kube.Ref, live kube.Object) bool {
		return !kube.HoldsData(ref) && !isHook(live) && (ref.Kind != "Secret" || !strings.HasPrefix(ref.Name, p.removalRef().Name))
	}); err != nil {
		return err
	}
	if err := p.runHooks(postDelete); err != nil {
		return err
	}
	if err := prune(func(kube.Ref, kube.Object) bool { return true }); err != nil {
		return err
	}
	// The data that is left is the app's own, so a later install that fails does not give it away, and a purge finds it.
	v.HandedOver, v.CalledOff = slices.DeleteFunc(v.HandedOver, kube.HoldsData), 0
	return nil
}
