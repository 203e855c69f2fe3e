package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/agent"
	"lodestar/internal/agent/applog"
	"lodestar/internal/agent/health"
	"lodestar/internal/kube"
	"lodestar/internal/wait"
)

const (
	// kindWait is how long the server has to offer a kind that the release has just defined.
	kindWait, kindPoll = 10 * time.Second, 100 * time.Millisecond
	parallelReads      = 8
	// mostTroubles is how many of one workload's pods' troubles are logged at a time.
	mostTroubles = 3
)

// instance applies one version of an app, and follows it.
type instance struct {
	agent.Instance
	runtime *Runtime
	client  *kube.Client
	log     io.Writer

	// applied is all that the version owns. followed are those with a health of their own.
	applied, followed []kube.Ref
	pruned            bool
	// told is what the last check logged.
	told string
}

func newInstance(r *Runtime, started agent.Instance, log io.Writer) *instance {
	return &instance{Instance: started, runtime: r, client: r.client, log: log}
}

func (in *instance) say(format string, args ...any) {
	fmt.Fprintf(in.log, "%s %s\n", in.runtime.config.Loop.Now().UTC().Format(time.RFC3339), fmt.Sprintf(format, args...))
}

// run returns nil once ctx ends, or why the objects could not be applied.
func (in *instance) run(ctx context.Context) error {
	if err := in.apply(ctx); err != nil && ctx.Err() == nil {
		in.say("%v", err)
		return err
	}
	r := in.runtime
	var bounding sync.WaitGroup
	bounding.Go(func() {
		applog.Bound(ctx, r.LogPath(in.App, false), func(err error) { r.Warn("cannot bound a log", err) })
	})
	health.Watch(ctx, in.Instance, r.config.Loop.Speed(), in.check, r.emit)
	bounding.Wait()
	return nil
}

func (in *instance) apply(ctx context.Context) error {
	objects, err := in.render()
	if err != nil {
		return err
	}
	v, err := loadInventory(ctx, in.client, in.App)
	if err != nil {
		return err
	}
	if v.Generation > in.Generation {
		return fmt.Errorf("generation %d has been applied, which is newer than %d", v.Generation, in.Generation)
	}
	v.Generation, v.Holder = in.Generation, in.ID
	var definitions, rest []kube.Object
	for _, object := range objects {
		switch object.Ref().Type() {
		case "Namespace":
			// It is made, and never owned: deleting it would delete others' objects.
			if _, err := in.client.Apply(ctx, object); err != nil {
				return fmt.Errorf("%v: %w", object.Ref(), err)
			}
		case kube.Definition:
			definitions = append(definitions, object)
		default:
			rest = append(rest, object)
		}
	}
	if err := in.applyAll(ctx, v, definitions, 0); err != nil {
		return err
	}
	return in.applyAll(ctx, v, rest, kindWait*time.Duration(min(1, len(definitions))))
}

// applyAll changes nothing unless every kind is known and every object is the app's to change.
func (in *instance) applyAll(ctx context.Context, v *inventory, objects []kube.Object, patience time.Duration) error {
	if len(objects) == 0 {
		return v.save(ctx)
	}
	began := time.Now()
	for _, object := range objects {
		err := in.client.Place(ctx, object)
		for errors.Is(err, kube.ErrUnknownKind) && time.Since(began) < patience && wait.For(ctx, kindPoll) {
			err = in.client.Place(ctx, object)
		}
		if err != nil {
			return fmt.Errorf("%v: %w", object.Ref(), err)
		}
	}
	objects = append(in.environments(objects), objects...)
	slices.SortStableFunc(objects, func(x, y kube.Object) int { return rank(x) - rank(y) })
	for _, object := range objects {
		if err := in.claim(ctx, object); err != nil {
			return fmt.Errorf("%v: %w", object.Ref(), err)
		}
		v.add(object.Ref())
	}
	if err := v.save(ctx); err != nil {
		return err
	}
	for _, object := range objects {
		ref, apply := object.Ref(), in.client.Apply
		if ref.Type() == kube.Job {
			apply = in.applyJob
		}
		live, err := apply(ctx, object)
		if err != nil {
			return fmt.Errorf("%v: %w", ref, err)
		}
		in.say("applied %v", ref)
		if in.applied = append(in.applied, ref); live["status"] != nil || isCustom(ref) {
			in.followed = append(in.followed, ref)
		}
	}
	return nil
}

func (in *instance) claim(ctx context.Context, object kube.Object) error {
	object.Set(in.App, "metadata", "labels", ownerLabel)
	live, err := in.client.Get(ctx, object.Ref())
	switch {
	case errors.Is(err, kube.ErrNotFound):
		return nil
	case err != nil:
		return err
	case owner(live) == "":
		return fmt.Errorf("it exists, and is not this app's; to hand it over, label it %s=%s", ownerLabel, in.App)
	case owner(live) != in.App:
		return fmt.Errorf("it belongs to the app %s", owner(live))
	case live.Get("metadata", "deletionTimestamp") != nil:
		return fmt.Errorf("%w for it, until an earlier one has been deleted", kube.ErrUnavailable)
	}
	return nil
}

// check is healthy when every object is. Only then are the objects of earlier
// versions pruned, since their pods need them until they are gone.
func (in *instance) check(ctx context.Context) error {
	live, problems := make([]kube.Object, len(in.followed)), make([]error, len(in.followed))
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, ref := range in.followed {
		reads.Go(func() error {
			if live[i], problems[i] = in.client.Get(ctx, ref); problems[i] == nil {
				problems[i] = kube.Unready(live[i])
			}
			return nil
		})
	}
	_ = reads.Wait()
	var first error
	var lines []string
	followed := in.followed[:0]
	for i, ref := range in.followed {
		if problems[i] != nil && first == nil {
			first = fmt.Errorf("%v: %w", ref, problems[i])
			lines = append([]string{first.Error()}, in.examinePods(ctx, live[i])...)
		}
		// A Job that is over may be deleted.
		if problems[i] != nil || ref.Type() != kube.Job {
			followed = append(followed, ref)
		}
	}
	if in.followed = followed; first == nil {
		if first, lines = in.prune(ctx), []string{"every object is ready"}; first != nil {
			lines = []string{first.Error()}
		}
	}
	if text := strings.Join(lines, "\n"); text != in.told && !errors.Is(ctx.Err(), context.Canceled) {
		in.told = text
		in.say("%s", text)
	}
	return first
}

// examinePods says what ails the app's pods beside an unready object, and
// deletes any that holds up its StatefulSet.
func (in *instance) examinePods(ctx context.Context, unready kube.Object) (lines []string) {
	if podOf(unready) == nil {
		return nil
	}
	pods, err := in.client.Pods(ctx, unready.Ref().Namespace, ownerLabel+"="+in.App)
	if err != nil {
		return []string{"cannot list its pods: " + err.Error()}
	}
	for _, pod := range pods {
		if !kube.HoldsUp(unready, pod) {
			lines = append(lines, kube.Troubles(pod)...)
		} else if err := in.client.Delete(ctx, pod); err != nil {
			lines = append(lines, fmt.Sprintf("deleting %v: %v", pod.Ref(), err))
		} else {
			in.say("deleted %v, which is of a revision that was given up", pod.Ref())
		}
	}
	return lines[:min(len(lines), mostTroubles)]
}

func (in *instance) prune(ctx context.Context) error {
	if in.pruned {
		return nil
	}
	v, err := loadInventory(ctx, in.client, in.App)
	if err == nil && v.Holder == in.ID {
		keep := func(ref kube.Ref) bool { return holdsData(ref) || slices.ContainsFunc(in.applied, ref.Same) }
		err = v.prune(ctx, keep, func(ref kube.Ref) { in.say("pruned %v", ref) })
	}
	in.pruned = err == nil
	return err
}
