package plan

import (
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
	p.inv.Objects = including(p.inv.Objects, ref)
	text := encodeKey(removal{hooks, p.Deadline})
	if stored, err := p.get(ref); err != nil || stored.Text("data", removalKey) == text {
		return about(ref, err)
	}
	secret := p.placed(ref.Object(), true)
	secret.Set(text, "data", removalKey)
	p.do("", kube.Apply(secret))
	return about(ref, errApplying)
}

// loadDeleteHooks points them at this machine for the images that it has. The one that stored them may be down.
func (p *planner) loadDeleteHooks() error {
	ref := p.removalRef()
	if !lists(p.inv.Objects, ref) || p.Abandon { // the account may have no right to Secrets
		return nil
	}
	secret, err := p.own(ref)
	if secret == nil {
		return about(ref, err)
	}
	var stored removal
	if err := decodeKey(secret, removalKey, &stored); err != nil {
		return fmt.Errorf("%v has the delete hooks, and is damaged: %w; remove --abandon goes on without them", ref, err)
	}
	p.want.hooks, p.Deadline = stored.Hooks, stored.Deadline
	for _, hook := range stored.Hooks {
		kube.EachImage(hook, func(holder kube.Object) {
			if _, pinned, _ := strings.Cut(holder.Text("image"), "/"); p.Images[pinned] {
				holder["image"] = p.Registry + "/" + pinned
			}
		})
	}
	return nil
}

// remove is the plan for nothing, which is Helm's uninstall.
func (p *planner) remove() error {
	v := p.inv
	if v.Generation > p.Generation || v.Reverted >= p.Generation {
		return nil
	}
	if v.exists() {
		if err := p.loadDeleteHooks(); err != nil {
			return err
		}
		v.beginRemoval(p.Desired)
		// The app's own webhooks go first, unless a hook that may fail is yet to find the app whole.
		if (v.Change.Back || v.Change.isDone(preDelete) || len(p.hooksOf(preDelete)) == 0) && p.undoAdmission() {
			return errAdmission
		}
		if err := p.dismantle(); err != nil || len(v.Objects) > 0 {
			if p.save(); err != nil {
				return err
			}
		} else {
			p.do("", kube.DeleteUnchanged(v.stored))
		}
	}
	p.out.Left = p.leftovers()
	return nil
}

func (v *inventory) beginRemoval(d Desired) {
	wasHeld, undoes := v.Holder != "", d.Rollback || v.Generation == d.Generation
	if v.pass(d.Generation, ""); wasHeld {
		v.Change = change{Run: fmt.Sprint("removal ", d.Generation), Back: undoes}
	} else if d.Purge {
		v.Change.Back = false
	}
	if d.Abandon { // other machines may be at the same removal, and not have been told
		v.finish(preDelete)
		v.finish(postDelete)
	}
	if wasHeld && undoes {
		v.Adopted, v.Marks = slices.Clone(v.HandedOver), slices.DeleteFunc(v.Marks, mark.isReady)
	}
}

func (p *planner) dismantle() error {
	v := p.inv
	prune := func(due func(kube.Ref, kube.Object) bool) error {
		return p.prune(&pruning{due: func(ref kube.Ref, live kube.Object) bool { return (p.Purge || !kube.IsData(live)) && due(ref, live) }})
	}
	if err := p.runHooks(preDelete); err != nil {
		return err
	}
	// What undoes an install leaves a hook that is at work, and does not wait for it.
	if v.Good != nil && !v.Change.Back {
		if err := p.awaitHooks(); err != nil {
			return err
		}
	}
	v.Good, v.Scales, v.Taken = nil, map[string]int64{}, map[string]int64{}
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
	v.HandedOver = slices.DeleteFunc(v.HandedOver, kube.HoldsData)
	return nil
}
