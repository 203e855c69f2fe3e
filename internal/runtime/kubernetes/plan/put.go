package plan

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/runtime/kube"
)

// stampAnnotation has the version that last applied an object and, except on a hook, a hash of all else that its manifest depends on.
// An object is applied when that differs, which also mends a late write that no condition could stop.
const stampAnnotation = "lodestar/applied"

var (
	errApplying = kube.NotYet(errors.New("it is being applied"))
	errLeaving  = kube.NotYet(errors.New("waiting for the one before it to be deleted"))
)

func (d Desired) stamp() string {
	return fmt.Sprintf("%s %.8s", d.Version, digest.Of(fmt.Appendln(nil, d.Restart, d.Registry)).String())
}

// filledAnnotation marks what was applied with the references in env filled in. Release 3.1 gave
// such a generation the version and the stamp of one that leaves them as typed, so only this tells the two apart.
const filledAnnotation = "lodestar/filled"

// isOutdated lets only a deploy or a revert change how env is read. An upgrade of Lodestar must rewrite no object.
func (d Desired) isOutdated(live kube.Object, c change) bool {
	readsEnvOtherwise := d.FillsEnv != (live.Annotation(filledAnnotation) != "")
	return live.Annotation(stampAnnotation) != d.stamp() || c.Again && readsEnvOtherwise
}

// stamped is a copy of a manifest, for change to edit.
func (d Desired) stamped(object kube.Object) kube.Object {
	manifest := object.Clone()
	if manifest.Ref().Type() == kube.Job {
		d.markJob(manifest)
	}
	manifest.Annotate(stampAnnotation, d.stamp())
	if d.FillsEnv {
		manifest.Annotate(filledAnnotation, "true")
	}
	return manifest
}

// put is nil once an object is as its manifest says, but for what others have changed by hand since.
func (p *planner) put(object kube.Object) error {
	ref := object.Ref()
	live, err := p.get(ref)
	stamp, settled := live.Annotation(stampAnnotation), p.was.Settled[ref]
	stampedByApp := slices.Contains(kube.Managers(live, "metadata", "annotations", stampAnnotation), kube.FieldManager)
	switch {
	case settled && err != nil:
		return nil // examine reports that, if the object is waited for
	case settled && live == nil && (!replaceable(ref) || runsOnce(ref)):
		return nil // to make it anew would hide the loss of its data, or repeat its work, so the app is unready instead
	case settled && live != nil && (owner(live) != p.App || !stampedByApp || stamp == p.Version):
		return nil // it has been given away, or rewritten by a hook of its name or by someone else, as by kubectl rollout undo
	}
	if live, err = p.own(ref); err != nil {
		return err
	} else if !lists(p.inv.Objects, ref) {
		return errApplying
	}
	// A version that failed before it applied an object may yet have changed it, as by a hook that scales it down.
	isDisturbed := !settled && p.inv.Change.Event == rollback && !p.inv.Change.Ready && (len(changedByOthers(object, live)) > 0 || isRescaled(object, live))
	isDisturbed = isDisturbed || !settled && kube.HasStoppedServing(live)
	p.noteFilled(object, live)
	if isDisturbed || p.isOutdated(live, p.inv.Change) || live.Deleting() || ref.Type() == kube.Job {
		err = p.change(p.stamped(object), live)
	}
	if err == nil {
		err = p.restoreScale(object, live)
	} else if errors.Is(err, kube.ErrNoRight) && p.bringsRights(object) && p.waited("the right to", ref) < p.grace() {
		err = kube.NotYet(err) // the server learns of rights from a cache, which lags
	}
	// One that someone is deleting stays settled, so that its absence is judged above.
	p.out.Memory.Settled[ref] = err == nil || settled && live.Deleting()
	return err
}

// change plans the writes that take a live object, or nil, to a manifest, which it may edit. It is nil if none is needed.
func (p *planner) change(manifest, live kube.Object) error {
	switch kind := manifest.Ref().Type(); {
	case live.Deleting():
		return errLeaving
	case kind == kube.Job:
		return p.changeJob(manifest, live)
	case kind == "Pod":
		return p.changePod(manifest, live)
	case neverRolls(kind):
		return p.changeBareSet(manifest, live)
	case isCustom(manifest.Ref()):
		if err := p.tryMove(manifest, live); errors.Is(err, errUnread) {
			return err
		} else if errors.Is(err, kube.ErrInvalid) || errors.Is(err, kube.ErrForbidden) { // its spec may be immutable
			p.note("%v cannot change, so it still names the machine that first served its images", live.Ref())
			eachMovedImage(manifest, live, pullFrom)
		}
	}
	return p.apply(manifest, live)
}

// apply takes the gentlest means that a dry run shows the server to accept.
func (p *planner) apply(manifest, live kube.Object) error {
	ref := manifest.Ref()
	if err := p.scaleBackSafely(manifest, live); err != nil {
		return err
	}
	var owning []kube.Write
	filled := p.leaveFilled(manifest, live)
	if live == nil {
		p.inv.forgetHandover(ref)
	} else {
		// All apps apply under one name, so what another app set would be taken for dropped.
		if writes := kube.Disown(live, OwnerLabel); writes != nil {
			p.do("", writes...)
			return errApplying
		}
		if err := p.noteHandover(live, manifest, live); err != nil {
			return err
		}
		// A revert leaves others the fields that they share with the failed version.
		p.keepOneWayChanges(manifest, live)
		if !kube.HoldsData(ref) {
			owning = kube.Own(live, p.inv.Change.Event != rollback && writer(live) != p.Version)
		}
	}
	would, err := p.try(kube.Apply(manifest), "apply "+manifest.Annotation(stampAnnotation))
	switch {
	case errors.Is(err, kube.ErrUnknownKind) && p.definitionOf(ref) != nil && p.waited("the kind", ref.Type()) < p.patience():
		return kube.NotYet(err)
	case errors.Is(err, kube.ErrUnfit) && owning != nil: // what does not fit may be a field that it shares
		p.do("", owning...)
		return errApplying
	case errors.Is(err, kube.ErrUnfit) && live != nil && replaceable(ref):
		return p.refit(manifest, live, err)
	case err != nil:
		return err
	}
	if would, err = p.leaveOthersFields(manifest, live, would); err != nil {
		return err
	}
	if err := p.spareOthersFields(manifest, live, would, true); err != nil {
		return err
	}
	noteFields(manifest, would, filled)
	p.do("", slices.Concat(owning, p.returnFields(live, would), p.passScale(manifest, live))...)
	p.out.Actions = append(p.out.Actions, Action{Write: kube.Apply(manifest), Says: fmt.Sprint("applied ", ref), Settles: !isHook(manifest), Over: live.UID()})
	return errApplying
}

// refit follows an apply that the server finds invalid. It makes the parts of the spec that were refused exactly the
// manifest's, since the server's defaults there may not fit the rest, as rollingUpdate does not fit Recreate. If that
// would not do, a field is immutable, and the object is replaced.
func (p *planner) refit(manifest, live kube.Object, refusal error) error {
	if err := p.couldCreate(manifest); err != nil {
		return err
	}
	parts := kube.RefusedParts(refusal)
	// In an object that was handed over, nothing tells the defaults from what its maker gave its pods.
	ofPods := slices.Contains(parts, "template") || slices.Contains(parts, "jobTemplate")
	if len(parts) > 0 && !runsOnce(live.Ref()) && (!ofPods || !p.inv.isAdopted(live.Ref())) {
		overwrite := kube.Overwrite(live, manifest, parts)
		would, err := p.try(overwrite, "overwrite")
		if err == nil {
			if err = p.spareOthersFields(manifest, live, would, !ofPods); err == nil {
				err = p.noteHandover(live, manifest, would)
			}
			if err == nil {
				p.passScale(manifest, live) // for its note, since this write sets the replicas too
				p.do("", withoutDroppedNames(overwrite, live, would))
				return errApplying
			}
		}
		if refusal = err; !errors.Is(err, kube.ErrUnfit) {
			return err
		}
	}
	return p.replace(manifest, live, refusal)
}

// couldCreate keeps anything from being given up for a manifest that is wrong in itself. The server looks at the name last.
func (r *reader) couldCreate(manifest kube.Object) error {
	if _, err := r.try(kube.Save(beside(manifest, manifest.Ref().Name)), "afresh"); !errors.Is(err, kube.ErrConflict) && !errors.Is(err, kube.ErrTooMany) {
		return err
	}
	return nil
}

// beside is a manifest under some name, without the addresses of the object that it would replace.
func beside(manifest kube.Object, name string) kube.Object {
	object := manifest.Clone()
	object.Set(name, "metadata", "name")
	if object.Ref().Type() == "Service" {
		for _, port := range object.List("spec", "ports") {
			delete(port, "nodePort")
		}
		delete(object.Map("spec"), "healthCheckNodePort")
		if object.Text("spec", "clusterIP") != "None" {
			delete(object.Map("spec"), "clusterIP")
			delete(object.Map("spec"), "clusterIPs")
		}
	}
	return object
}

// replace deletes an object that cannot be changed, unless data would go with it.
func (p *planner) replace(manifest, live kube.Object, refusal error) error {
	isSet := live.Ref().Type() == kube.StatefulSet
	keepsPods := isSet && podsFit(manifest, live)
	switch {
	case p.inv.isAdopted(live.Ref()):
		return fmt.Errorf("%w; it is not replaced, since it has only just been handed over", refusal)
	case live.Kept() && manifest.Kept():
		return fmt.Errorf("%w; it is not replaced, since it is marked to be kept", refusal)
	case kube.OthersWrote(live):
		return fmt.Errorf("%w; it is not replaced, since it holds keys that others wrote", refusal)
	case isSet && !keepsPods && kube.DeletesClaims(live) && !p.inv.Change.goesBack():
		return fmt.Errorf("%w; it is not replaced, since its claims would be deleted with it", refusal)
	}
	// Only under another name does the server show the next one with its defaults.
	fresh, _ := p.try(kube.Save(beside(manifest, fmt.Sprintf("next-%.8s", live.UID()))), "afresh")
	if fresh == nil {
		fresh = manifest
	}
	if err := p.spareOthersFields(manifest, live, fresh, false); err != nil {
		return err
	}
	if err := sum(p.listClaims(live), p.growClaims(manifest)); err != nil {
		return err
	}
	p.inv.keepScale(live)
	why := fmt.Sprint("to replace it: ", refusal)
	if !keepsPods {
		return p.discard(live, why)
	}
	p.do(fmt.Sprintf("deleted %v, %s", live.Ref(), why), kube.DeleteAlone(live))
	return errLeaving
}

// podsFit reports whether a StatefulSet can take over the running pods of another.
func podsFit(set, old kube.Object) bool {
	sameName := func(x, y kube.Object) bool { return x.Ref().Name == y.Ref().Name }
	return reflect.DeepEqual(set.Get("spec", "selector"), old.Get("spec", "selector")) && set.Text("spec", "serviceName") == old.Text("spec", "serviceName") &&
		slices.EqualFunc(set.List("spec", "volumeClaimTemplates"), old.List("spec", "volumeClaimTemplates"), sameName)
}

var storagePath = []string{"spec", "resources", "requests", "storage"}

// keepOneWayChanges puts in a manifest what Kubernetes cannot take back, so that
// an earlier release can be applied after a later one.
func (p *planner) keepOneWayChanges(object, live kube.Object) {
	switch object.Ref().Type() {
	case "Pod":
		keepRunningImages(object, live)
	case kube.Claim:
		if kube.Storage(object) < kube.Storage(live) {
			p.note("%v stays at %v, since a claim cannot shrink", object.Ref(), live.Get(storagePath...))
			object.Set(live.Get(storagePath...), storagePath...)
		}
		for _, field := range []string{"storageClassName", "volumeName"} {
			isOpen := object.Get("spec", field) == nil || field == "volumeName" && object.Text("spec", field) == "" // an empty class is a choice
			if isOpen && live.Get("spec", field) != nil {
				object.Set(live.Get("spec", field), "spec", field)
			}
		}
	case kube.Definition:
		if object.Annotation(takeAnnotation) != "true" && kube.KeepFields(object, live) {
			p.note("%v keeps the fields that this version lacks, since objects may have them", object.Ref())
		}
		stored, _ := live.Get("status", "storedVersions").([]any)
		for _, version := range live.List("spec", "versions") {
			listed := slices.ContainsFunc(object.List("spec", "versions"), func(v kube.Object) bool { return v.Text("name") == version.Text("name") })
			if !listed && slices.Contains(stored, version["name"]) {
				p.note("%v keeps version %s, in which objects may be stored", object.Ref(), version.Text("name"))
				version = version.Clone()
				version["storage"] = false
				versions, _ := object.Get("spec", "versions").([]any)
				object.Set(append(versions, map[string]any(version)), "spec", "versions")
			}
		}
	}
}
