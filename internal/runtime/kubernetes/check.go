package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/runtime/health"
	"lodestar/internal/runtime/kube"
)

const (
	// waitAnnotation, if it is "false", keeps an object out of the app's health.
	waitAnnotation = "lodestar/wait"
	// statusWait is the longest that a controller which may not exist has to speak.
	statusWait    = 30 * time.Second
	parallelReads = 8
	// longestPruneWait is how often, at the least, what was in use is looked at again.
	longestPruneWait = 5 * time.Minute
	// mostTroubles is how many of one workload's pods' troubles are logged at a time.
	mostTroubles = 3
)

// followed is an object with a health of its own.
type followed struct {
	kube.Ref
	// needsStatus is whether it is unready with no status: always, or until a time.
	needsStatus      bool
	needsStatusUntil time.Time
	// expiresIn is a Job's time to live.
	expiresIn any
	// unawaited is set for a Job that has no say in the app's health, and is followed only to its end, or for a workload whose pods need tending.
	unawaited bool
}

func (in *instance) follow(ctx context.Context, object, before, live kube.Object) {
	f := &followed{Ref: object.Ref(), expiresIn: object.Get("spec", expiry)}
	f.unawaited = object.Text("metadata", "annotations", waitAnnotation) == "false"
	if f.unawaited && f.Type() != kube.Job && f.Type() != cronJob && !neverRolls(f.Type()) || live["status"] == nil && !isCustom(f.Ref) {
		return
	}
	if isCustom(f.Ref) && len(live.Map("status")) == 0 {
		// Many kinds allow a status that nothing ever writes, so only a promise is waited on for good.
		definition, err := in.client.Definition(ctx, f.Ref)
		may, must := kube.Reports(definition, f.APIVersion)
		isNew := before == nil || in.change.Event == install
		if f.needsStatus = must; (may || err != nil) && isNew && !in.proven {
			f.needsStatusUntil = time.Now().Add(min(statusWait, in.deadline()/3))
		}
	}
	in.followed = append(in.followed, f)
}

func (f *followed) unready(live kube.Object) error {
	if len(live.Map("status")) == 0 && (f.needsStatus || time.Now().Before(f.needsStatusUntil)) {
		return errors.New("no controller has given it a status")
	}
	return kube.Unready(live)
}

// check is healthy when every object is. Only then are the objects of earlier
// versions pruned, since their pods need them until they are gone. That is not
// held to a check's time, which a large namespace would pass at every try.
func (in *instance) check(ctx, limited context.Context) error {
	troubles, err := in.look(ctx, limited)
	switch {
	case interrupts(err) || isUnanswered(err):
	case err != nil:
		in.clearWay(ctx)
	case in.settled.IsZero():
		if err = in.unlessOutage(ctx, in.settle(ctx)); err == nil {
			in.settled = time.Now()
		}
	case in.inUse && time.Now().After(in.pruneAt):
		// The version works whether or not this does.
		in.inUse = in.settle(ctx) != nil || in.inUse
		in.pruneAt = time.Now().Add(min(time.Since(in.settled)/4, longestPruneWait))
	}
	if err == nil {
		in.tell(ctx, "every object is ready")
	} else {
		in.tell(ctx, strings.Join(append([]string{err.Error()}, troubles...), "\n"))
	}
	if isUnanswered(err) {
		return health.Blind{Cause: err}
	}
	return err
}

// examine returns why the first unready object is so, with what ails its pods.
func (in *instance) examine(ctx context.Context) (troubles []string, first error) {
	live, problems := make([]kube.Object, len(in.followed)), make([]error, len(in.followed))
	var reads errgroup.Group
	reads.SetLimit(parallelReads)
	for i, f := range in.followed {
		reads.Go(func() error {
			if live[i], problems[i] = in.client.Get(ctx, f.Ref); problems[i] == nil {
				problems[i] = f.unready(live[i])
			}
			return nil
		})
	}
	_ = reads.Wait()
	var left []*followed
	for i, f := range in.followed {
		if problems[i] == nil && f.Type() == kube.Job && live[i].Is("Complete") {
			// A Job that is over may be deleted, so it is followed no further.
			if problems[i] = in.complete(ctx, f.String(), live[i], f.expiresIn); problems[i] == nil || errors.Is(problems[i], errOvertaken) {
				continue
			}
		}
		if neverRolls(f.Type()) && templateOf(podOf(live[i])) != "" {
			problems[i] = in.stepRolling(ctx, live[i])
		}
		if f.Type() == cronJob {
			_ = in.redirectRuns(ctx, live[i]) // a run has no say in the app's health, and the next check tries again
		}
		if f.unawaited && isGone(problems[i]) {
			continue
		}
		if left = append(left, f); problems[i] == nil {
			continue
		}
		// Any of the StatefulSets and Jobs may be held up, and what comes before it may wait on that.
		if first == nil && !f.unawaited {
			first, troubles = fmt.Errorf("%v: %w", f.Ref, problems[i]), in.examinePods(ctx, live[i])
		} else if f.Type() == kube.StatefulSet || runsOnce(f.Ref) {
			in.examinePods(ctx, live[i])
		}
	}
	in.followed = left
	return troubles, first
}

// examinePods says what ails the app's pods beside an unready object, and
// deletes one that holds up its StatefulSet.
func (in *instance) examinePods(ctx context.Context, unready kube.Object) (lines []string) {
	if podOf(unready) == nil {
		return nil
	}
	pods, err := in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: "Pod", Namespace: unready.Ref().Namespace}, ownerLabel+"="+in.App)
	if err != nil {
		return []string{"cannot list its pods: " + err.Error()}
	}
	in.initializing = slices.ContainsFunc(pods, kube.Initializing)
	if unready.Ref().Type() == kube.StatefulSet {
		if _, err := in.stepFreeing(ctx, unready, in.reverts(unready)); err != nil {
			lines = append(lines, fmt.Sprintf("freeing %v: %v", unready.Ref(), err))
		}
	}
	for _, pod := range pods {
		if len(lines) < mostTroubles {
			lines = append(lines, in.troubles(ctx, pod)...)
		}
		if err := in.redirect(ctx, unready, pod); err != nil {
			lines = append(lines, fmt.Sprintf("giving %v this machine's images: %v", pod.Ref(), err))
		}
	}
	return lines[:min(len(lines), mostTroubles)]
}
