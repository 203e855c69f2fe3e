package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/wait"
	"lodestar/internal/runtime/applog"
	"lodestar/internal/runtime/health"
	"lodestar/internal/runtime/kube"
)

const (
	firstRetry, lastRetry = 20 * time.Millisecond, time.Second
	// leastDeadline is the agent's, in wall time.
	leastDeadline = 10 * time.Second
)

// instance applies one version of an app, and follows it.
type instance struct {
	agent.Instance
	runtime *Runtime
	client  *kube.Client
	log     io.Writer

	change change
	// refused is the first refusal that a rollback went past.
	refused error
	// deleteHooks are to run when the app is removed.
	deleteHooks []kube.Object
	// owned is all that the version has. followed are those with a health of their own.
	owned    []kube.Ref
	followed []*followed
	// images are the release's own, as they are named after the registry's address.
	images map[string]bool
	// proven is true if the version has been ready before.
	proven bool
	// confirmed reports whether it is the last good one. If it was not when pruning began, onTrial is set.
	confirmed func() bool
	onTrial   bool
	// heldBack is set once pruning has left an object for that, or for its finalizers. So are all after it,
	// which may be its operator.
	heldBack bool
	// makingWay is set while pruning comes before the apply, which must not wait for a set that is given back.
	makingWay bool
	// purges is set in a removal that deletes the data.
	purges bool
	// waiting has when it first waited for each object to end.
	waiting map[kube.Ref]time.Time
	// settled is when it first was here. While inUse is set, pruning has had to leave
	// something, and is tried again from pruneAt.
	settled, pruneAt time.Time
	inUse            bool
	// clearAt is when a revert that is not ready next prunes all the same.
	clearAt time.Time
	// initializing is true if the last check found a pod held by an init container.
	initializing bool
	// standstills has how each StatefulSet's pods were last seen.
	standstills map[kube.Ref]standstill
	// wrote is set from an apply until it is next seen to hold the app. followsSince is when it
	// found that it no longer did, while the version was still its own.
	wrote        bool
	followsSince time.Time
	// made is an object that it has made since it last held the app.
	made kube.Object
	// told is what was last logged about waiting.
	told string
}

func newInstance(r *Runtime, started agent.Instance, log io.Writer) *instance {
	return &instance{Instance: started, runtime: r, client: r.client, log: log, images: map[string]bool{}, standstills: map[kube.Ref]standstill{}}
}

func (in *instance) say(format string, args ...any) {
	fmt.Fprintf(in.log, "%s %s\n", in.runtime.config.Loop.Now().UTC().Format(time.RFC3339), withoutSecrets(fmt.Sprintf(format, args...), in.Mask()))
}

// tell logs how things stand, and reports whether that is news.
func (in *instance) tell(ctx context.Context, text string) bool {
	if text == in.told || errors.Is(ctx.Err(), context.Canceled) {
		return false
	}
	in.told = text
	in.say("%s", text)
	return true
}

// deadline is the rollout's, in wall time.
func (in *instance) deadline() time.Duration {
	return max(time.Duration(float64(in.Spec.Rollout.Deadline)/in.runtime.config.Loop.Speed()), leastDeadline)
}

// run returns nil once ctx ends, or why the objects could not be applied, or are no longer its own.
func (in *instance) run(ctx context.Context) error {
	r := in.runtime
	ctx, cancel := context.WithCancel(ctx)
	var bounding sync.WaitGroup
	defer bounding.Wait()
	defer cancel()
	defer in.ownUp(ctx)
	bounding.Go(func() {
		applog.Bound(ctx, r.LogPath(in.App, false), func(err error) { r.Warn("cannot bound a log", err) })
	})
	if err := in.rollOut(ctx); err != nil && ctx.Err() == nil {
		in.say("%v", err)
		return err
	}
	var overtaken error
	health.Watch(ctx, in.Instance, r.config.Loop.Speed(), func(limited context.Context) error {
		err := in.check(ctx, limited)
		if errors.Is(err, errOvertaken) {
			overtaken = errOvertaken
			cancel()
		}
		return err
	}, r.emit)
	return overtaken
}

// await repeats a step while it is kube.ErrNotYet. The agent hears why, and keeps the deadline.
func (in *instance) await(ctx context.Context, step func() error) error {
	for began := time.Now(); ; {
		err := step()
		if !errors.Is(err, kube.ErrNotYet) {
			return err
		}
		if in.tell(ctx, err.Error()) && in.ID != "" {
			in.runtime.emit(agent.Event{ID: in.ID, Problem: strings.ToValidUTF8(err.Error(), "?")})
		}
		if !wait.For(ctx, min(max(time.Since(began)/8, firstRetry), lastRetry)) {
			return err
		}
	}
}

// waitsFor reports whether an object still has time to end by itself. Each gets a third of the deadline.
func (in *instance) waitsFor(ref kube.Ref, why string) bool {
	if in.waiting == nil {
		in.waiting = map[kube.Ref]time.Time{}
	}
	if in.waiting[ref].IsZero() {
		in.waiting[ref] = time.Now()
		in.say("waiting for %v: %s", ref, why)
	}
	return time.Since(in.waiting[ref]) <= in.deadline()/3
}

// record changes the inventory.
func (in *instance) record(ctx context.Context, edit func(*inventory)) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	edit(v)
	if err = v.save(ctx); err == nil {
		in.change = v.Change
	}
	return err
}

// about puts an object's name before an error, or returns nil.
func about(object kube.Object, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%v: %w", object.Ref(), err)
}
