package kubernetes

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"lodestar/internal/platform/wait"
	"lodestar/internal/runtime/kube"
)

// An object that is handed over is copied before the app first changes it, so that
// a version which fails can give it back as it was. The copy is a Secret beside it,
// since the object may be one, and Kubernetes deletes it with the object.

const (
	// originalKey has the copy, and appliedKey all the fields that versions before the last have applied.
	originalKey, appliedKey = "original", "applied"
	mostConflicts           = 50
)

// originalOf is an empty Secret with the name and the place of an object's copy.
func (in *instance) originalOf(ctx context.Context, live kube.Object) (kube.Object, error) {
	secret := kube.Object{"apiVersion": "v1", "kind": "Secret"}
	secret.Set(fmt.Sprintf("lodestar.%s.before.%s", in.App, live.Text("metadata", "uid")), "metadata", "name")
	secret.Set(live.Ref().Namespace, "metadata", "namespace")
	return secret, in.client.Place(ctx, secret)
}

// copyOf reads the Secret with an object's copy, which is nil if there is none.
func (in *instance) copyOf(ctx context.Context, live kube.Object) (kube.Object, error) {
	secret, err := in.originalOf(ctx, live)
	if err == nil {
		secret, err = in.client.Get(ctx, secret.Ref())
	}
	if isGone(err) {
		return nil, nil
	}
	return secret, err
}

// decodeKey reads one key of that Secret.
func decodeKey(secret kube.Object, key string) (object kube.Object, _ error) {
	text, err := base64.StdEncoding.DecodeString(secret.Text("data", key))
	if err == nil && len(text) > 0 {
		err = kube.Decode(text, &object)
	}
	return object, err
}

// lasting passes on an error that may end, and logs any other, which must not hold the app up for good.
func (in *instance) lasting(err error, consequence string, live kube.Object) error {
	if err == nil || interrupts(err) || errors.Is(err, kube.ErrNotYet) {
		return err
	}
	in.say("%v %s: %v", live.Ref(), consequence, err)
	return nil
}

// keepOriginals copies those of some objects that the inventory does not list.
// They were read before it is, so no version of the app has changed them.
// Of those that were copied before, it notes what has been applied.
func (in *instance) keepOriginals(ctx context.Context, objects []kube.Object) error {
	v, err := in.held(ctx)
	for _, live := range objects {
		if err == nil && !lists(v.Objects, live.Ref()) && !holdsData(live.Ref()) {
			err = in.lasting(in.keepOriginal(ctx, live), "cannot be copied, so no revert will restore it", live)
		} else if err == nil {
			err = in.lasting(in.noteApplied(ctx, v, live), "may not get back the fields that this version drops", live)
		}
	}
	return err
}

func (in *instance) keepOriginal(ctx context.Context, live kube.Object) error {
	original, ref := live.Clone(), live.Ref()
	delete(original, "status")
	delete(original.Map("metadata"), "managedFields")
	text, err := json.Marshal(original)
	if err != nil {
		return err
	}
	secret, err := in.originalOf(ctx, live)
	if err != nil {
		return err
	}
	secret.Set(kube.Object{originalKey: text, appliedKey: ""}, "data")
	secret.Set([]kube.Object{{"apiVersion": ref.APIVersion, "kind": ref.Kind, "name": ref.Name, "uid": live.Text("metadata", "uid")}}, "metadata", "ownerReferences")
	_, err = in.client.Apply(ctx, secret)
	return about(secret, err)
}

// noteApplied comes before a version is applied to an object, since that may drop fields.
func (in *instance) noteApplied(ctx context.Context, v *inventory, live kube.Object) error {
	if !lists(v.HandedOver, live.Ref()) || holdsData(live.Ref()) {
		return nil
	}
	secret, err := in.copyOf(ctx, live)
	if secret == nil {
		return err
	}
	before, err := decodeKey(secret, appliedKey)
	ever := kube.EverApplied(before, live, ownerLabel)
	if err != nil || reflect.DeepEqual(ever, before) {
		return err
	}
	text, err := json.Marshal(ever)
	if err == nil {
		_, err = in.client.Patch(ctx, secret, text, "data", appliedKey)
	}
	return about(secret, err)
}

// giveBack undoes what the app has applied to an object that was handed over.
func (in *instance) giveBack(ctx context.Context, v *inventory, live kube.Object) error {
	secret, err := in.copyOf(ctx, live)
	if secret != nil {
		err = in.restore(ctx, v, live, secret)
	}
	return in.lasting(err, "stays as it was last applied", live)
}

func (in *instance) restore(ctx context.Context, v *inventory, live, secret kube.Object) error {
	original, err := decodeKey(secret, originalKey)
	if err != nil {
		return err
	}
	ever, err := decodeKey(secret, appliedKey)
	if err != nil {
		return err
	}
	// A newer version may have begun since, and want it.
	if err := v.unchanged(ctx); err != nil {
		return err
	}
	if err = in.restoreFields(ctx, live, original, ever); errors.Is(err, kube.ErrInvalid) && len(ever) > 0 {
		in.say("%v does not get back the fields that were dropped, since they no longer fit: %v", live.Ref(), err)
		err = in.restoreFields(ctx, live, original, nil)
	}
	if err != nil {
		return err
	}
	if live.Ref().Type() == kube.StatefulSet {
		if in.freeSet(ctx, live.Ref()); in.makingWay {
			return errUnfreed
		}
	}
	if neverRolls(live.Ref().Type()) {
		if in.makingWay {
			return errUnfreed
		}
		in.rollBack(ctx, live.Ref())
	}
	return in.client.Delete(ctx, secret)
}

func (in *instance) restoreFields(ctx context.Context, live, original, ever kube.Object) error {
	err := in.client.Restore(ctx, live, original, ever, ownerLabel)
	// The controller of a workload that is in trouble writes its status often.
	for tries := 1; errors.Is(err, kube.ErrConflict) && tries < mostConflicts && wait.For(ctx, firstRetry); tries++ {
		if live, err = in.client.Get(ctx, live.Ref()); err == nil && live.Text("metadata", "uid") == original.Text("metadata", "uid") {
			err = in.client.Restore(ctx, live, original, ever, ownerLabel)
		}
	}
	return err
}
