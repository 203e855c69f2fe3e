package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/runtime/kube"
)

// makeWay prunes at once what has left the release and could keep it from
// becoming ready, such as a Service's earlier name that still has its node port.
func (in *instance) makeWay(ctx context.Context, objects []kube.Object) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	var needed []string
	for _, object := range objects {
		needed = append(needed, exclusives(object)...)
	}
	in.makingWay = true
	defer func() { in.makingWay = false }()
	return in.prune(ctx, v, func(live kube.Object) bool {
		return governs(live.Ref()) || slices.ContainsFunc(exclusives(live), func(name string) bool { return slices.Contains(needed, name) })
	})
}

// isLastGood also holds for a revert on a machine that has yet to hear how any generation settled.
func (in *instance) isLastGood() bool { return in.Reverts || in.confirmed() }

// clearWay follows a look at which the version is not ready. If it is the last good one, come back
// after another, what that left may be the cause: a policy, or a workload that takes its room. That is
// to go whatever comes of the revert, so it waits for readiness only a third of the deadline.
func (in *instance) clearWay(ctx context.Context) {
	if !in.isLastGood() || in.change.Ready || !in.settled.IsZero() || in.refused != nil { // after a refusal, owned is not whole
		return
	}
	if in.clearAt.IsZero() {
		in.clearAt = time.Now().Add(in.deadline() / 3)
	}
	if time.Now().Before(in.clearAt) {
		return
	}
	v, err := in.held(ctx)
	if err == nil {
		err = in.prune(ctx, v, func(live kube.Object) bool { return !isData(live) && !live.Ref().Same(v.removalRef()) })
	}
	if in.clearAt = time.Now().Add(in.deadline() / 12); err != nil {
		in.say("cannot prune what may block the revert: %v", err)
	}
}

// settle follows a version's becoming ready.
func (in *instance) settle(ctx context.Context) error {
	v, err := in.held(ctx)
	if errors.Is(err, errOvertaken) {
		return nil
	} else if err != nil {
		return err
	}
	if err := in.storeDeleteHooks(ctx, v); err != nil {
		return err
	}
	if err := in.listFollowedClaims(ctx, v); err != nil {
		return err
	}
	in.onTrial = !in.confirmed()
	if err := in.prune(ctx, v, func(live kube.Object) bool { return !isData(live) }); err != nil {
		return err
	}
	in.inUse = in.forgetScales(v) || in.inUse
	v.succeed()
	return v.save(ctx)
}

// isData reports whether only a purge may delete an object. Charts make passwords
// in hooks, since Helm never deletes those.
func isData(live kube.Object) bool {
	kind := live.Ref().Type()
	return holdsData(live.Ref()) || len(live.HookEvents()) > 0 && (kind == "Secret" || kind == "ConfigMap")
}

// prune deletes those of the inventory's objects that are due and are not the
// instance's, the last applied first. What others use goes after them.
// What it has done is saved, even if it fails.
func (in *instance) prune(ctx context.Context, v *inventory, due func(live kube.Object) bool) (err error) {
	in.inUse, in.heldBack = false, false
	changed, users := false, &users{in.client, map[string][]kube.Object{}}
	for turn := range layers {
		for _, ref := range slices.Backward(slices.Clone(v.Objects)) {
			if err != nil || layerOf(ref) != turn || lists(in.owned, ref) {
				continue
			}
			var over bool
			if over, err = in.letGo(ctx, v, ref, due, users); err != nil {
				err = fmt.Errorf("deleting %v: %w", ref, err)
			} else if over {
				v.drop(ref)
				changed = true
			}
		}
	}
	if !changed {
		return err
	}
	return errors.Join(err, v.save(context.WithoutCancel(ctx)))
}

func isGone(err error) bool {
	return errors.Is(err, kube.ErrNotFound) || errors.Is(err, kube.ErrUnknownKind)
}

// letGo deletes an object if it may, and reports whether the app is done with it.
func (in *instance) letGo(ctx context.Context, v *inventory, ref kube.Ref, due func(kube.Object) bool, users *users) (bool, error) {
	live, err := in.client.Get(ctx, ref)
	switch {
	case isGone(err):
		return true, nil
	case in.makingWay && isCustom(ref) && errors.Is(err, kube.ErrNotYet): // the apply may mend what serves it
		return false, nil
	case err != nil:
		return false, err
	case owner(live) != in.App:
		return true, nil
	case lists(v.Adopted, ref) || v.Change.goesBack() && v.wasHandedOver(live) && due(live):
		if err := in.giveBack(ctx, v, live); errors.Is(err, errUnfreed) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		in.say("left %v, which was there before it was handed over", ref)
		return true, nil
	case !due(live):
		return false, nil
	case live.Kept():
		in.say("left %v, which is marked to be kept", ref)
		return true, nil
	case in.ID != "" && isCustom(ref) && live.Deleting():
		return !in.awaitsFinalizers(live), nil
	case in.onTrial && (!comesBackWhole(live) || v.wasHandedOver(live)):
		if in.inUse, in.heldBack = true, true; in.settled.IsZero() {
			in.say("left %v until this version is proven", ref)
		}
		return false, nil
	case in.heldBack && (in.onTrial || !isCustom(ref)):
		if in.settled.IsZero() {
			in.say("left %v until what goes before it has gone", ref)
		}
		return false, nil
	}
	if user, found, err := users.of(ctx, live); err != nil {
		return false, err
	} else if found {
		if in.inUse = true; in.settled.IsZero() {
			in.say("left %v, which %v still uses", ref, user)
		}
		return false, nil
	}
	if err := in.listClaims(ctx, v, live); err != nil {
		return false, err
	}
	if err := in.keepOwnedClaims(ctx, v, live); err != nil {
		return false, err
	}
	if in.ID != "" || v.Change.Back { // it is no removal
		if err := in.detachClaims(ctx, live); err != nil {
			return false, err
		}
	}
	if in.ID != "" { // the version may yet fail, and want it back
		if err := v.keepScale(ctx, live); err != nil {
			return false, err
		}
	}
	if ref.Type() == kube.Definition {
		if used, err := in.isUsed(ctx, live); err != nil && interrupts(err) {
			return false, err
		} else if used || err != nil {
			in.say("left %v, since objects of that kind may remain", ref)
			return true, nil
		}
	}
	// A newer version may have begun since, and want it.
	if err := v.unchanged(ctx); err != nil {
		return false, err
	}
	if err := in.client.Delete(ctx, live); err != nil {
		return false, err
	}
	in.say("pruned %v", ref)
	return in.ID == "" || !isCustom(ref) || live.Get("metadata", "finalizers") == nil || !in.awaitsFinalizers(live), nil
}

// awaitsFinalizers holds back the rest of the pruning for a while, since that may include a deleted object's operator.
func (in *instance) awaitsFinalizers(live kube.Object) bool {
	if !in.waitsFor(live.Ref(), "it is being deleted") {
		return false
	}
	in.inUse, in.heldBack = true, true
	return true
}

// isUsed reports whether deleting a definition would delete anyone's objects.
func (in *instance) isUsed(ctx context.Context, definition kube.Object) (bool, error) {
	for _, version := range definition.List("spec", "versions") {
		if version["served"] == true {
			kind := kube.Ref{APIVersion: definition.Text("spec", "group") + "/" + version.Text("name"), Kind: definition.Text("spec", "names", "kind")}
			return in.client.Any(ctx, kind)
		}
	}
	return true, nil
}
