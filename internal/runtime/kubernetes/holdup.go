package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/internal/runtime/kube"
)

// longestStandstill is how long a StatefulSet's pods have to become ready by themselves.
const longestStandstill = 30 * time.Second

// standstill is how a set's pods have been since a time.
type standstill struct {
	state string
	since time.Time
}

// stoodStill notes the state of a set's pods, and reports whether that has lasted long enough.
func (in *instance) stoodStill(set kube.Ref, state string) bool {
	if in.standstills[set].state != state {
		in.standstills[set] = standstill{state, time.Now()}
	}
	return time.Since(in.standstills[set].since) >= min(longestStandstill, in.deadline()/6)
}

// reverts reports whether a set is leaving a revision that has failed, or that it never finished, for one that was good.
func (in *instance) reverts(set kube.Object) bool {
	return in.proven && (kube.Returns(set) || !in.change.Ready && in.settled.IsZero() && in.isLastGood())
}

// stepFreeing deletes at most one pod that holds up a StatefulSet. It returns all that were found to.
func (in *instance) stepFreeing(ctx context.Context, set kube.Object, reverts bool) (stuck []kube.Object, _ error) {
	pods, err := in.labelledLike(ctx, set)
	if err != nil {
		return nil, err
	}
	update := kube.UpdateOf(set, pods, func(pod kube.Object) bool { return owner(pod) == in.App })
	still := in.stoodStill(set.Ref(), update.State())
	pod, plain := update.Next(reverts)
	if pod == nil || !plain && !still {
		return update.Stuck, nil
	}
	if _, err := in.held(ctx); err != nil {
		return update.Stuck, err
	}
	if !update.MayRepeat() {
		return update.Stuck, in.deleteStuck(ctx, pod)
	}
	// That is what a set with no updateStrategy has. The pod goes once the controller has seen it.
	if _, err = in.client.Patch(ctx, set, 0, "spec", "updateStrategy", "rollingUpdate", "partition"); err == nil {
		in.say("gave %v a partition of 0, or it would make %v again as it was", set.Ref(), pod.Ref())
	}
	return update.Stuck, err
}

// deleteStuck fails for a pod that has changed since it was read, which may have become ready.
func (in *instance) deleteStuck(ctx context.Context, pod kube.Object) error {
	err := in.client.DeleteUnchanged(ctx, pod)
	if err == nil {
		in.say("deleted %v, which is of another revision and holds up its set", pod.Ref())
	}
	return about(pod, err)
}

// errUnfreed keeps a restored set in the inventory, for the pruning that follows the apply.
var errUnfreed = kube.NotYet(errors.New("its pods have yet to go back"))

// freeSet sees a restored set past its broken pods, each of which has the deadline. Nothing
// will follow the set afterwards, so when the time is up, all that cannot run are deleted.
// While the instance makes way, it takes only the first step.
func (in *instance) freeSet(ctx context.Context, ref kube.Ref) {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	timeUp := time.AfterFunc(in.deadline(), cancel)
	defer timeUp.Stop()
	var stuck []kube.Object
	freed := map[kube.Ref]bool{}
	err := in.await(limited, func() error {
		set, err := in.client.Get(ctx, ref)
		if err != nil {
			return err
		}
		before := stuck
		stuck, err = in.stepFreeing(ctx, set, true)
		for _, pod := range before {
			if !freed[pod.Ref()] && kube.Seen(set) && !slices.ContainsFunc(stuck, func(other kube.Object) bool { return other.Ref() == pod.Ref() }) {
				freed[pod.Ref()] = true
				timeUp.Reset(in.deadline())
			}
		}
		if err == nil && (len(stuck) > 0 && !in.makingWay || !kube.Seen(set)) {
			return kube.NotYet(fmt.Errorf("%v: it has yet to go back", ref))
		}
		return err
	})
	if !errors.Is(err, kube.ErrNotYet) {
		return
	}
	for _, pod := range stuck {
		if !kube.CannotRun(pod) || in.deleteStuck(ctx, pod) != nil {
			in.say("left %v, which may hold up its set until you delete it", pod.Ref())
		}
	}
}
