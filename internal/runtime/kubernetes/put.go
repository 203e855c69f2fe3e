package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lodestar/internal/runtime/kube"
)

var errLeaving = kube.NotYet(errors.New("waiting for the one before it to be deleted"))

// put makes an object what its manifest says, by the gentlest means that the
// server accepts. live is nil if there is none.
func (in *instance) put(ctx context.Context, object, live kube.Object) (kube.Object, error) {
	ref := object.Ref()
	switch {
	case live == nil:
		return in.create(ctx, object)
	case live.Deleting():
		return nil, errLeaving
	}
	// All apps apply under one name, so what another app set would be taken for dropped.
	live, err := in.client.Disown(ctx, live, ownerLabel)
	if err != nil {
		return nil, err
	}
	if in.keepOneWayChanges(object, live); holdsData(ref) {
		return in.client.Apply(ctx, object)
	}
	applied, refusal := in.applyAlone(ctx, object, live)
	if !errors.Is(refusal, kube.ErrUnfit) || !replaceable(ref) {
		return applied, refusal
	}
	// Nothing is given up for a manifest that is wrong in itself.
	if err := in.client.CouldCreate(ctx, withoutAddresses(object)); err != nil {
		return nil, err
	}
	if !runsOnce(ref) {
		if applied, refusal = in.applyAfresh(ctx, object, refusal); !errors.Is(refusal, kube.ErrUnfit) {
			return applied, refusal
		}
	}
	if live, err = in.client.Get(ctx, ref); err != nil {
		return nil, err
	}
	return nil, in.replace(ctx, object, live, refusal)
}

// applyAlone is an apply that removes whatever an earlier release set and this one does not.
func (in *instance) applyAlone(ctx context.Context, object, live kube.Object) (kube.Object, error) {
	if err := in.client.Own(ctx, live); err != nil {
		return nil, err
	}
	if err := in.passScale(ctx, object, live); err != nil {
		return nil, err
	}
	return in.client.Apply(ctx, object)
}

// applyAfresh first makes those parts of the spec that were refused exactly the manifest's. The
// server's defaults there may not fit the rest, as rollingUpdate does not fit Recreate. That is
// one write, which leaves no trace if it fails. What others have set in other parts stays.
func (in *instance) applyAfresh(ctx context.Context, object kube.Object, refusal error) (kube.Object, error) {
	parts := kube.RefusedParts(refusal)
	v, err := in.held(ctx)
	if err != nil {
		return nil, err
	}
	// Nothing tells its defaults from what its maker gave its pods.
	if len(parts) == 0 || lists(v.Adopted, object.Ref()) && (slices.Contains(parts, "template") || slices.Contains(parts, "jobTemplate")) {
		return nil, refusal
	}
	live, err := in.client.Get(ctx, object.Ref())
	if err == nil {
		live, err = in.client.Overwrite(ctx, live, object, parts)
	}
	if err != nil {
		return nil, err
	}
	return in.applyAlone(ctx, object, live)
}

// withoutAddresses is a Service that does not collide with the one that it would replace.
func withoutAddresses(object kube.Object) kube.Object {
	if object = object.Clone(); object.Ref().Type() == "Service" {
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
func (in *instance) replace(ctx context.Context, object, live kube.Object, refusal error) error {
	v, err := in.held(ctx)
	isSet := live.Ref().Type() == kube.StatefulSet
	switch {
	case err != nil:
		return err
	case lists(v.Adopted, live.Ref()):
		return fmt.Errorf("%w; it is not replaced, since it has only just been handed over", refusal)
	case live.Kept() && object.Kept():
		return fmt.Errorf("%w; it is not replaced, since it is marked to be kept", refusal)
	case kube.OthersWrote(live):
		return fmt.Errorf("%w; it is not replaced, since it holds keys that others wrote", refusal)
	case isSet && !podsFit(object, live) && live.Text(whenDeletedPath...) == "Delete" && !v.Change.goesBack():
		return fmt.Errorf("%w; it is not replaced, since its claims would be deleted with it", refusal)
	}
	if isSet {
		if err := errors.Join(in.listClaims(ctx, v, live), in.growClaims(ctx, object)); err != nil {
			return err
		}
	}
	if err := v.keepScale(ctx, live); err != nil {
		return err
	}
	in.say("replacing %v: %v", live.Ref(), refusal)
	if !isSet || !podsFit(object, live) {
		if err := in.detachClaims(ctx, live); err != nil {
			return err
		}
		return in.discard(ctx, live)
	}
	if err := in.client.DeleteAlone(ctx, live); err != nil {
		return err
	}
	return errLeaving
}

// discard deletes an object to make room, and has the caller come back.
func (in *instance) discard(ctx context.Context, live kube.Object) error {
	if err := in.client.Delete(ctx, live); err != nil {
		return err
	}
	if err := in.record(ctx, func(v *inventory) { v.drop(live.Ref()); v.add(live.Ref()) }); err != nil { // the next one is the app's own
		return err
	}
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
func (in *instance) keepOneWayChanges(object, live kube.Object) {
	switch object.Ref().Type() {
	case "Pod":
		keepRunningImages(object, live)
	case kube.Claim:
		if kube.Storage(object) < kube.Storage(live) {
			in.say("%v stays at %v, since a claim cannot shrink", object.Ref(), live.Get(storagePath...))
			object.Set(live.Get(storagePath...), storagePath...)
		}
		for _, field := range []string{"storageClassName", "volumeName"} {
			if object.Get("spec", field) == nil && live.Get("spec", field) != nil {
				object.Set(live.Get("spec", field), "spec", field)
			}
		}
	case kube.Definition:
		stored, _ := live.Get("status", "storedVersions").([]any)
		for _, version := range live.List("spec", "versions") {
			listed := slices.ContainsFunc(object.List("spec", "versions"), func(v kube.Object) bool { return v.Text("name") == version.Text("name") })
			if !listed && slices.Contains(stored, version["name"]) {
				in.say("%v keeps version %s, in which objects may be stored", object.Ref(), version.Text("name"))
				version["storage"] = false
				versions, _ := object.Get("spec", "versions").([]any)
				object.Set(append(versions, map[string]any(version)), "spec", "versions")
			}
		}
	}
}
