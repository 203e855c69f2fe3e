package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/internal/runtime/kube"
)

const (
	preDelete, postDelete = "pre-delete", "post-delete"
	// runAnnotation tells a hook that was made for this event from one that an earlier one left.
	runAnnotation = "lodestar/run"
)

func hasEvent(hook kube.Object, event string) bool { return slices.Contains(hook.HookEvents(), event) }

// runPostHooks waits for the objects to be ready, as helm --wait does. But pods
// may themselves wait for such a hook, which Helm by default runs at once. So
// half way to the deadline it runs anyway, if it is an install's or a pod is held
// by an init container. Otherwise a broken upgrade would run its migrations.
func (in *instance) runPostHooks(ctx context.Context, hooks []kube.Object) error {
	event, began := "post-"+in.change.Event, time.Now()
	if !slices.ContainsFunc(hooks, func(hook kube.Object) bool { return hasEvent(hook, event) }) {
		return nil
	}
	err := in.await(ctx, func() error {
		troubles, err := in.examine(ctx)
		if err = in.unlessOutage(ctx, err); interrupts(err) {
			return err
		}
		if err == nil || time.Since(began) > in.deadline()/2 && (in.change.Event == install || in.initializing) {
			return nil
		}
		in.clearWay(ctx)
		return kube.NotYet(errors.New(strings.Join(append([]string{err.Error()}, troubles...), "\n")))
	})
	if err != nil {
		return err
	}
	return in.runHooks(ctx, hooks, event)
}

// runHooks runs an event's hooks one by one, in Helm's order. A failure fails an
// install or an upgrade. It only delays a rollback or a removal, which nobody may
// be there to force.
func (in *instance) runHooks(ctx context.Context, hooks []kube.Object, event string) error {
	hooks, _ = split(hooks, func(hook kube.Object) bool { return hasEvent(hook, event) })
	slices.SortStableFunc(hooks, func(x, y kube.Object) int {
		// Among equal weights, a Job comes after the account and settings that it needs.
		return cmp.Or(cmp.Compare(x.HookWeight(), y.HookWeight()), rank(x)-rank(y), strings.Compare(x.Ref().Name, y.Ref().Name))
	})
	limited, optional := ctx, in.change.Event != install && in.change.Event != upgrade
	if optional {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, in.deadline()/3)
		defer cancel()
	}
	if len(hooks) == 0 || slices.Contains(in.change.Done, event) {
		return nil
	}
	var failure error
	for i, hook := range hooks {
		err := in.await(limited, func() error { return in.stepHook(limited, hook, event) })
		if err == nil {
			continue
		}
		if ctx.Err() != nil || limited.Err() == nil && interrupts(err) {
			return cmp.Or(ctx.Err(), err)
		}
		failure, hooks = err, hooks[:i+1]
		break
	}
	if failure != nil && optional {
		in.say("going on without the hooks: %v", failure)
	}
	return in.await(ctx, func() error {
		err := in.record(ctx, func(v *inventory) {
			if failure != nil && !optional {
				v.Change.Failure = withoutSecrets(failure.Error(), in.Mask())
			} else if !slices.Contains(v.Change.Done, event) {
				v.Change.Done = append(v.Change.Done, event)
			}
		})
		if err := cmp.Or(err, in.clearHooks(ctx, hooks, failure != nil)); err != nil || in.change.Failure == "" {
			return err
		}
		return errors.New(in.change.Failure)
	})
}

// clearHooks follows the delete policies of hooks that have run, of which the last may have failed.
func (in *instance) clearHooks(ctx context.Context, hooks []kube.Object, lastFailed bool) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	for i, hook := range slices.Backward(hooks) {
		policy := "hook-succeeded"
		if lastFailed && i == len(hooks)-1 {
			policy = "hook-failed"
		}
		if !hook.DeletedWhen(policy) || holdsData(hook.Ref()) || lists(v.Adopted, hook.Ref()) {
			continue
		}
		live, err := in.live(ctx, hook.Ref())
		if live != nil {
			err = in.client.Delete(ctx, live)
		}
		if err != nil {
			return about(hook, err)
		}
	}
	return nil
}

// stepHook is kube.ErrNotYet until a hook has been made and, if it runs, has ended.
func (in *instance) stepHook(ctx context.Context, hook kube.Object, event string) error {
	name := fmt.Sprintf("the %s hook %v", event, hook.Ref())
	if slices.Contains(in.change.Done, name) {
		return nil
	}
	live, err := in.startHook(ctx, hook.Clone(), in.change.Run+" "+event)
	if err == nil {
		err = in.hookOutcome(ctx, live)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	in.say("ran %s", name)
	return in.complete(ctx, name, live, hook.Get("spec", expiry))
}

func (in *instance) startHook(ctx context.Context, hook kube.Object, run string) (kube.Object, error) {
	live, err := in.live(ctx, hook.Ref())
	if err != nil {
		return nil, err
	}
	if live.Text("metadata", "annotations", runAnnotation) == run {
		if stranded, err := in.isStranded(ctx, hook, live); !stranded {
			return live, err
		}
	}
	if _, err := in.held(ctx); err != nil {
		return nil, err
	}
	if runsOnce(hook.Ref()) && live != nil && !live.Deleting() {
		if err := in.awaitEarlierHook(ctx, live); err != nil {
			return nil, err
		}
		return nil, in.makeRoom(ctx, live)
	}
	hook.Set(run, "metadata", "annotations", runAnnotation)
	if hook.Ref().Type() == kube.Job {
		delete(hook.Map("spec"), expiry)
	}
	return in.put(ctx, hook, live)
}

// awaitEarlierHook gives the hook of a displaced rollout a while to end, since it may be in mid-migration.
// It may also hang, and be what this release mends. A rollback or a removal has no time to spare.
func (in *instance) awaitEarlierHook(ctx context.Context, live kube.Object) error {
	if isOver(live) || in.change.Event != install && in.change.Event != upgrade {
		return nil
	}
	begun, err := in.hasBegun(ctx, live)
	if err == nil && begun && in.waitsFor(live.Ref(), "an earlier rollout's is still at work") {
		return kube.NotYet(errors.New("waiting for an earlier rollout's to end"))
	}
	return err
}

func runsOnce(ref kube.Ref) bool { return ref.Type() == kube.Job || ref.Type() == "Pod" }

func (in *instance) hookOutcome(ctx context.Context, live kube.Object) error {
	switch phase := live.Text("status", "phase"); {
	case !runsOnce(live.Ref()) || live.Is("Complete") || phase == "Succeeded":
		return nil
	case live.Is("Failed") || phase == "Failed":
		return errors.New(strings.Join(append([]string{"it failed"}, in.examinePods(ctx, live)...), ": "))
	}
	return kube.NotYet(errors.New(strings.Join(append([]string{"it has not completed"}, in.examinePods(ctx, live)...), ": ")))
}
