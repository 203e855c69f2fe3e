package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
	"lodestar/internal/runtime/kube"
)

// A Job's work is what the release asks of it. Its form also has the registry's
// address and the name of the variables' Secret, which change by themselves.
const (
	workAnnotation = "lodestar/work"
	formAnnotation = "lodestar/form"
)

const expiry, cronJob = "ttlSecondsAfterFinished", "batch/CronJob"

// putJob leaves a Job that has done the same work, or is doing it, and replaces
// one that has failed or differs, since Kubernetes lets nobody change it.
func (in *instance) putJob(ctx context.Context, job, live kube.Object) (kube.Object, error) {
	text, err := json.Marshal(job)
	if err != nil {
		return nil, err
	}
	work := strings.ReplaceAll(strings.ReplaceAll(string(text), in.runtime.config.Registry.String(), ""), in.environmentName(), "")
	job.Set(digest.Of(wire.Encode([]any{work, in.Spec.Env})).String(), "metadata", "annotations", workAnnotation)
	job.Set(digest.Of(text).String(), "metadata", "annotations", formAnnotation)
	same := func(annotation string) bool {
		return live.Text("metadata", "annotations", annotation) == job.Text("metadata", "annotations", annotation)
	}
	// It must not expire before its outcome has been seen.
	delete(job.Map("spec"), expiry)
	switch {
	case live == nil || live.Deleting():
	case live.Is("Complete") && same(workAnnotation):
		return live, nil
	case live.Is("Failed"):
		return nil, in.discard(ctx, live)
	case same(formAnnotation):
	case same(workAnnotation):
		// Until it has begun, it may be waiting for an image from a machine that has gone.
		if begun, err := in.hasBegun(ctx, live); err != nil || begun {
			return live, err
		}
		return nil, in.discard(ctx, live)
	default:
		return nil, in.makeRoom(ctx, live)
	}
	return in.put(ctx, job, live)
}

// makeRoom discards a Job or a Pod for another of its name. One that someone else began is left to end.
func (in *instance) makeRoom(ctx context.Context, live kube.Object) error {
	v, err := in.held(ctx)
	if err != nil {
		return err
	}
	if lists(v.Adopted, live.Ref()) && !isOver(live) {
		return kube.NotYet(errors.New("waiting for the one that was handed over to end"))
	}
	return in.discard(ctx, live)
}

// hasBegun reports whether a Job or a Pod has done some of its work, or is at it.
func (in *instance) hasBegun(ctx context.Context, live kube.Object) (bool, error) {
	if live.Ref().Type() == "Pod" {
		return isUnderWay(live), nil
	}
	pods, err := in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: "Pod", Namespace: live.Ref().Namespace}, "job-name="+live.Ref().Name)
	if errors.Is(err, kube.ErrForbidden) {
		return live.Number("status", "ready")+live.Number("status", "succeeded") > 0, nil
	}
	if err != nil || slices.ContainsFunc(pods, func(pod kube.Object) bool { return kube.Owns(live, pod) && isUnderWay(pod) }) {
		return true, err
	}
	// A pod that has succeeded may have been cleared away, even since the Job was read.
	live, err = in.client.Get(ctx, live.Ref())
	return live.Number("status", "succeeded") > 0, err
}

func isUnderWay(pod kube.Object) bool {
	phase := pod.Text("status", "phase")
	return phase == "Running" || phase == "Succeeded" || phase == "Pending" &&
		slices.ContainsFunc(pod.List("status", "initContainerStatuses"), func(status kube.Object) bool { return status.Map("state", "running") != nil })
}

func containers(pod kube.Object) []kube.Object {
	return slices.Concat(pod.List("spec", "initContainers"), pod.List("spec", "containers"))
}

// eachMovedImage visits the containers whose image a live pod has from another machine.
func eachMovedImage(pod, live kube.Object, visit func(container kube.Object, image string)) {
	for _, container := range containers(pod) {
		for _, old := range containers(live) {
			host, pinned, _ := strings.Cut(container.Text("image"), "/")
			oldHost, oldPinned, _ := strings.Cut(old.Text("image"), "/")
			if old.Text("name") == container.Text("name") && host != oldHost && pinned == oldPinned && strings.Contains(pinned, "@") {
				visit(container, old.Text("image"))
			}
		}
	}
}

// keepRunningImages spares a Pod that runs once the restart that another address for its image would bring.
func keepRunningImages(pod, live kube.Object) {
	if live.Text("spec", "restartPolicy") != "Always" && isUnderWay(live) {
		eachMovedImage(pod, live, func(container kube.Object, image string) { container["image"] = image })
	}
}

// redirect has a pod of work that was spared pull from this machine what it cannot pull from the one that it names.
func (in *instance) redirect(ctx context.Context, work, pod kube.Object) error {
	if !runsOnce(work.Ref()) || !kube.Owns(work, pod) && !work.Ref().Same(pod.Ref()) {
		return nil
	}
	pod, registry, moved := pod.Clone(), in.runtime.config.Registry.String(), false
	statuses := slices.Concat(pod.List("status", "initContainerStatuses"), pod.List("status", "containerStatuses"))
	for _, container := range containers(pod) {
		host, pinned, _ := strings.Cut(container.Text("image"), "/")
		stuck := slices.ContainsFunc(statuses, func(status kube.Object) bool {
			return status.Text("name") == container.Text("name") && strings.Contains(status.Text("state", "waiting", "reason"), "ImagePull")
		})
		if stuck && host != registry && in.images[pinned] {
			container["image"], moved = registry+"/"+pinned, true
		}
	}
	if !moved {
		return nil
	}
	_, err := in.client.Save(ctx, pod)
	return err
}

// redirectRuns is redirect for a CronJob's Jobs, which it goes on making while the machine that it names is down.
func (in *instance) redirectRuns(ctx context.Context, cron kube.Object) error {
	active := cron.List("status", "active")
	if len(active) == 0 {
		return nil
	}
	pods, err := in.client.List(ctx, kube.Ref{APIVersion: "v1", Kind: "Pod", Namespace: cron.Ref().Namespace}, ownerLabel+"="+in.App)
	for _, run := range active {
		job := kube.Object{"apiVersion": run["apiVersion"], "kind": run["kind"], "metadata": map[string]any(run)}
		for _, pod := range pods {
			err = errors.Join(err, in.redirect(ctx, job, pod))
		}
	}
	return err
}

// isStranded reports whether a hook has yet to begin, and expects its image from another machine.
func (in *instance) isStranded(ctx context.Context, hook, live kube.Object) (bool, error) {
	moved := false
	eachMovedImage(podOf(hook), podOf(live), func(kube.Object, string) { moved = true })
	if !moved || !runsOnce(live.Ref()) || isOver(live) {
		return false, nil
	}
	begun, err := in.hasBegun(ctx, live)
	return !begun && err == nil, err
}

// complete records that a Job or a hook has done its work, and then lets it expire.
func (in *instance) complete(ctx context.Context, name string, live kube.Object, expiresIn any) error {
	if !slices.Contains(in.change.Done, name) {
		if err := in.record(ctx, func(v *inventory) { v.Change.Done = append(v.Change.Done, name) }); err != nil {
			return err
		}
	}
	if expiresIn == nil || live.Ref().Type() != kube.Job || live.Get("spec", expiry) != nil {
		return nil
	}
	live, err := in.client.Get(ctx, live.Ref())
	if err == nil {
		_, err = in.client.Patch(ctx, live, expiresIn, "spec", expiry)
	}
	return err
}
