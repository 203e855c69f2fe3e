package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/platform/wait"
	"lodestar/internal/runtime/kube"
)

// kindWait is how long the server has to offer a kind that the release has just defined.
const kindWait, kindPoll = 10 * time.Second, 100 * time.Millisecond

// rollOut takes the cluster to the instance's version, in Helm's order.
func (in *instance) rollOut(ctx context.Context) error {
	objects, err := in.render()
	if err != nil {
		return err
	}
	in.client.ForgetKinds()
	if err := in.await(ctx, func() error { return in.begin(ctx, objects) }); err != nil {
		return err
	}
	namespaces, objects := split(objects, func(o kube.Object) bool { return o.Ref().Type() == "Namespace" })
	definitions, objects := split(objects, func(o kube.Object) bool { return o.Ref().Type() == kube.Definition })
	patience := kindWait * time.Duration(min(1, len(definitions)))
	var hooks, environments []kube.Object
	for _, step := range []func() error{
		func() error { return in.awaitWrite(ctx, func() error { return in.noteMarks(ctx, namespaces) }) },
		func() error { return in.applyAll(ctx, namespaces) },
		func() error { return in.awaitWrite(ctx, func() error { return in.restoreMarks(ctx, namespaces) }) },
		func() error { return in.place(ctx, &definitions, 0) },
		func() error { return in.skipShared(ctx, &definitions) },
		func() error { return in.claim(ctx, &definitions) },
		func() error { return in.applyAll(ctx, definitions) },
		func() error { return in.place(ctx, &objects, patience) },
		func() error {
			environments = in.environments(objects)
			return in.claim(ctx, &environments)
		},
		func() error { return in.claim(ctx, &objects) },
		func() error {
			hooks, objects = split(objects, func(o kube.Object) bool { return len(o.HookEvents()) > 0 })
			return in.applyAll(ctx, environments)
		},
		func() error { return in.runHooks(ctx, hooks, "pre-"+in.change.Event) },
		func() error { return in.awaitWrite(ctx, func() error { return in.makeWay(ctx, objects) }) },
		func() error { return in.applyAll(ctx, objects) },
		func() error { return in.runPostHooks(ctx, hooks) },
	} {
		if err := in.tolerate(step()); err != nil {
			return err
		}
	}
	in.deleteHooks = slices.DeleteFunc(hooks, func(hook kube.Object) bool { return !hasEvent(hook, preDelete) && !hasEvent(hook, postDelete) })
	return in.refused
}

// tolerate lets a rollback go past a refusal, and fail with it at the end. One
// object must not keep the last good workload away.
func (in *instance) tolerate(err error) error {
	if in.change.Event != rollback || interrupts(err) {
		return err
	}
	in.refused = cmp.Or(in.refused, err)
	return nil
}

// awaitWrite is await, but a rollback moves on in time to reach the workload.
func (in *instance) awaitWrite(ctx context.Context, write func() error) error {
	return in.awaitSince(ctx, time.Now(), write)
}

// awaitSince is awaitWrite for steps that share the time.
func (in *instance) awaitSince(ctx context.Context, began time.Time, step func() error) error {
	return in.await(ctx, func() error {
		err := in.unlessOutage(ctx, step())
		if errors.Is(err, kube.ErrNotYet) && in.change.Event == rollback && time.Since(began) > in.deadline()/3 {
			return errors.New(err.Error())
		}
		return err
	})
}

// interrupts reports whether an error is about the instance, and not about an object.
func interrupts(err error) bool {
	return errors.Is(err, errOvertaken) || errors.Is(err, kube.ErrUnavailable) || errors.Is(err, context.Canceled)
}

func split(objects []kube.Object, test func(kube.Object) bool) (yes, no []kube.Object) {
	for _, object := range objects {
		if test(object) {
			yes = append(yes, object)
		} else {
			no = append(no, object)
		}
	}
	return yes, no
}

func (in *instance) begin(ctx context.Context, objects []kube.Object) error {
	v, err := loadInventory(ctx, in.client, in.App)
	if err != nil {
		return err
	}
	if v.Generation > in.Generation {
		return fmt.Errorf("generation %d has been applied, which is newer than %d", v.Generation, in.Generation)
	}
	if in.Good && v.Change.Version == "" { // under 7496711, a generation that kept its instance left no trace
		v.Generation = in.Generation
	}
	if in.Good && len(v.Good) == 0 && v.Change.followsReleased() && v.Change.Version != in.version() {
		v.Good = []string{in.version()} // it has been ready only under 7496711
	}
	if v.begin(in.Generation, in.ID, in.version()); v.Change.Failure != "" {
		return errors.New(v.Change.Failure)
	}
	v.Change.Back = v.Change.Back || in.Rollback
	if in.Reverts {
		v.Reverted = in.Generation
	}
	in.change, in.proven = v.Change, slices.Contains(v.Good, in.version())
	if in.change.Event == rollback {
		in.restoreAdmission(ctx, v, objects)
	}
	return v.save(ctx)
}

// restoreAdmission undoes a later version's webhooks and policies before all else.
// They may refuse every other write, even the inventory's. What fails here is tried
// again, and reported, in its usual turn.
func (in *instance) restoreAdmission(ctx context.Context, v *inventory, objects []kube.Object) {
	for _, ref := range v.Objects {
		if !isAdmission(ref) {
			continue
		}
		at := slices.IndexFunc(objects, func(o kube.Object) bool { return o.Ref().Type() == ref.Type() && o.Ref().Name == ref.Name })
		if at < 0 {
			_, _ = in.letGo(ctx, v, ref, func(kube.Object) bool { return true }, nil)
		} else if live, _ := in.live(ctx, ref); live != nil {
			object := objects[at].Clone()
			object.Set(in.App, "metadata", "labels", ownerLabel)
			_ = in.noteApplied(ctx, v, live)
			_, _ = in.put(ctx, object, live)
		}
	}
}

// sift keeps the objects that pass a check. Only a rollback goes on without the others.
func (in *instance) sift(objects *[]kube.Object, check func(kube.Object) error) (err error) {
	*objects = slices.DeleteFunc(*objects, func(object kube.Object) bool {
		if err != nil {
			return true
		}
		problem := about(object, check(object))
		err = in.tolerate(problem)
		return problem != nil
	})
	return err
}

// place checks that every kind is known, and gives each object its namespace.
func (in *instance) place(ctx context.Context, objects *[]kube.Object, patience time.Duration) error {
	began := time.Now()
	return in.sift(objects, func(object kube.Object) error {
		return in.awaitSince(ctx, began, func() error {
			err := in.client.Place(ctx, object)
			// For a moment, the server lists a new kind's version and does not serve it.
			for (errors.Is(err, kube.ErrUnknownKind) || errors.Is(err, kube.ErrUnavailable)) && time.Since(began) < patience && wait.For(ctx, kindPoll) {
				err = in.client.Place(ctx, object)
			}
			if err = in.unlessOutage(ctx, err); errors.Is(err, kube.ErrNotYet) {
				return in.placeAsListed(ctx, object, err)
			}
			return err
		})
	})
}

// placeAsListed goes by the inventory for a kind that is not served just now, since the
// workloads that are about to be applied may mend that. It fails as before if none is listed.
func (in *instance) placeAsListed(ctx context.Context, object kube.Object, unserved error) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(v.Objects, func(ref kube.Ref) bool { return ref.Type() == object.Ref().Type() })
	if at < 0 {
		return unserved
	}
	return in.client.PlaceAs(object, v.Objects[at].Namespace != "")
}

// skipShared leaves out the definitions that someone else has installed, as Helm
// does. Two releases of one chart both bring them.
func (in *instance) skipShared(ctx context.Context, definitions *[]kube.Object) (err error) {
	*definitions = slices.DeleteFunc(*definitions, func(definition kube.Object) bool {
		live, getErr := in.client.Get(ctx, definition.Ref())
		if interrupts(getErr) {
			err = getErr
		}
		shared := getErr == nil && owner(live) != in.App
		if shared {
			in.say("left %v as it is, since it is not this app's", definition.Ref())
		}
		return shared
	})
	return err
}

// claim checks that every object is the app's to change, and lists them in the inventory.
func (in *instance) claim(ctx context.Context, objects *[]kube.Object) error {
	slices.SortStableFunc(*objects, func(x, y kube.Object) int { return rank(x) - rank(y) })
	exists, found, began := map[kube.Ref]bool{}, []kube.Object(nil), time.Now()
	err := in.sift(objects, func(object kube.Object) error {
		object.Set(in.App, "metadata", "labels", ownerLabel)
		return in.awaitSince(ctx, began, func() error {
			live, later, err := in.lookAhead(ctx, object.Ref())
			if later {
				exists[object.Ref()] = true
			} else if exists[object.Ref()] = live != nil && !live.Deleting(); exists[object.Ref()] {
				found = append(found, live)
			}
			return err
		})
	})
	if err != nil || len(*objects) == 0 {
		return err
	}
	for _, object := range *objects {
		in.owned = append(in.owned, object.Ref())
	}
	if err := in.tolerate(in.awaitWrite(ctx, func() error { return in.keepOriginals(ctx, found) })); err != nil {
		return err
	}
	return in.await(ctx, func() error {
		return in.record(ctx, func(v *inventory) {
			for _, object := range *objects {
				ref := object.Ref()
				if !exists[ref] { // the app is about to make it
					v.drop(ref)
				} else if !lists(v.Objects, ref) {
					v.HandedOver, v.Adopted = append(v.HandedOver, ref), append(v.Adopted, ref)
				}
				v.add(ref)
			}
			for _, live := range found {
				if v.wasHandedOver(live) && !lists(v.HandedOver, live.Ref()) {
					v.HandedOver = append(v.HandedOver, live.Ref())
				}
			}
		})
	})
}

// lookAhead is live, but leaves for its own turn a custom object of the inventory that cannot be read
// yet. What serves its kind may be broken, and among the workloads that are about to be applied.
func (in *instance) lookAhead(ctx context.Context, ref kube.Ref) (live kube.Object, later bool, err error) {
	if !isCustom(ref) {
		live, err = in.live(ctx, ref)
		return live, false, err
	}
	v, err := in.held(ctx)
	if err != nil {
		return nil, false, err
	}
	limited, listed := ctx, lists(v.Objects, ref)
	if listed {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, readWait)
		defer cancel()
	}
	live, err = in.live(limited, ref)
	if err = in.unlessOutage(ctx, err); listed && errors.Is(err, kube.ErrNotYet) {
		return nil, true, nil
	}
	return live, false, err
}

// live reads one of the app's objects, which is nil if it is absent.
func (in *instance) live(ctx context.Context, ref kube.Ref) (kube.Object, error) {
	live, err := in.client.Get(ctx, ref)
	switch {
	case errors.Is(err, kube.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	case owner(live) == "":
		return nil, fmt.Errorf("it exists, and is not this app's; to hand it over, label it %s=%s", ownerLabel, in.App)
	case owner(live) != in.App:
		return nil, fmt.Errorf("it belongs to the app %s", owner(live))
	}
	return live, nil
}

// applyAll applies objects in order. Those that cannot be yet are tried again, and
// hold up those of a higher rank, except in a rollback.
func (in *instance) applyAll(ctx context.Context, objects []kube.Object) error {
	return in.awaitWrite(ctx, func() error {
		var left []kube.Object
		var waiting error
		for _, object := range objects {
			if waiting != nil && in.change.Event != rollback && rank(object) > rank(left[0]) {
				left = append(left, object)
			} else if err := about(object, in.unlessOutage(ctx, in.apply(ctx, object))); errors.Is(err, kube.ErrNotYet) {
				left, waiting = append(left, object), cmp.Or(waiting, err)
			} else if err := in.tolerate(err); err != nil {
				return err
			}
		}
		if objects = left; waiting == nil && in.made != nil { // no next object will show whether that was late
			_, waiting = in.held(ctx)
		}
		return waiting
	})
}

func (in *instance) apply(ctx context.Context, object kube.Object) error {
	if _, err := in.held(ctx); err != nil { // the machine may have been frozen since the last object
		return err
	}
	ref := object.Ref()
	if ref.Type() == "Namespace" {
		delete(object.Map("metadata"), "namespace")
		_, err := in.client.ApplyAs(ctx, in.namespaceManager(), object)
		return err
	}
	before, err := in.live(ctx, ref)
	if err != nil {
		return err
	}
	put := in.put
	if ref.Type() == kube.Job {
		if before == nil && slices.Contains(in.change.Done, ref.String()) {
			return nil // it has expired
		}
		put = in.putJob
	} else if ref.Type() == "Pod" {
		put = in.putPod
	} else if neverRolls(ref.Type()) {
		put = in.putBareSet
	}
	live, err := put(ctx, object.Clone(), before)
	if in.noteWrite(before, live); err != nil {
		return err
	}
	in.say("applied %v", ref)
	in.follow(ctx, object, before, live)
	return nil
}
