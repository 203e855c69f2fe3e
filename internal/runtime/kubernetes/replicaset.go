package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lodestar/internal/runtime/kube"
)

// No controller replaces the pods of a bare ReplicaSet or ReplicationController when its template changes.

// templateAnnotation tells which template such a pod was made from.
const templateAnnotation = "lodestar/template"

func neverRolls(kind string) bool {
	return kind == "apps/ReplicaSet" || kind == "ReplicationController"
}

func templateOf(pod kube.Object) string {
	return pod.Text("metadata", "annotations", templateAnnotation)
}

// restarts reports whether a set is to be restarted. 7496711 put neither that mark nor the label in a ReplicationController's template.
func restarts(set, live kube.Object) bool {
	mark := func(o kube.Object) string { return podOf(o).Text("metadata", "annotations", restartAnnotation) }
	return owner(podOf(live)) != "" && mark(set) != mark(live)
}

// putBareSet leaves that annotation out until the template first changes, so that the pods which
// 7496711 left run on, and a set that never changes needs no rights to them.
func (in *instance) putBareSet(ctx context.Context, set, live kube.Object) (kube.Object, error) {
	if templateOf(podOf(live)) != "" || podOf(set) == nil {
		return in.put(ctx, set, live)
	}
	plain := set.Clone()
	metadata := podOf(plain).Map("metadata")
	if delete(metadata.Map("annotations"), templateAnnotation); len(metadata.Map("annotations")) == 0 {
		delete(metadata, "annotations")
	}
	if inherited := in.change.Event == "" && !in.change.Ready && !restarts(set, live); live == nil || inherited {
		return in.put(ctx, plain, live)
	}
	would, err := in.client.WouldApply(ctx, plain)
	switch {
	case interrupts(err) || errors.Is(err, kube.ErrNotYet):
		return nil, err
	case err == nil && reflect.DeepEqual(podOf(would), podOf(live)):
		set = plain
	}
	return in.put(ctx, set, live)
}

// stepRolling deletes a set's outdated pods: all that are unready, or one while every other is available.
// It fails until all are of the present template, and ready.
func (in *instance) stepRolling(ctx context.Context, set kube.Object) error {
	pods, err := in.labelledLike(ctx, set)
	if err != nil {
		return err
	}
	isReady := func(pod kube.Object) bool { return pod.Is("Ready") }
	pods = slices.DeleteFunc(pods, func(pod kube.Object) bool { return !kube.Owns(set, pod) || pod.Deleting() || isOver(pod) })
	outdated, _ := split(pods, func(pod kube.Object) bool { return templateOf(pod) != templateOf(podOf(set)) })
	unready := kube.Unready(set)
	// Its status may not yet show the last deletion.
	if ready, _ := split(pods, isReady); unready == nil && int64(len(ready)) < set.Number("spec", "replicas") {
		unready = errors.New("not all its pods are ready")
	}
	if len(outdated) == 0 || !kube.Seen(set) {
		return unready
	}
	serving, due := split(outdated, isReady)
	if len(due) == 0 && unready == nil {
		due = serving[:1]
	}
	for _, pod := range due {
		if _, err := in.held(ctx); err != nil {
			return err
		}
		if err := in.client.DeleteUnchanged(ctx, pod); err != nil {
			return about(pod, err)
		}
		in.say("deleted %v, which is of an earlier template", pod.Ref())
	}
	return fmt.Errorf("%d of its pods are still of the version before", len(outdated))
}

// rollBack replaces the pods of such a set once it has been given back. Nothing will follow it afterwards.
func (in *instance) rollBack(ctx context.Context, ref kube.Ref) {
	limited, cancel := context.WithTimeout(ctx, in.deadline()/3)
	defer cancel()
	err := in.await(limited, func() error {
		set, err := in.client.Get(limited, ref)
		if err != nil {
			return err
		}
		if err = in.stepRolling(limited, set); errors.Is(err, errOvertaken) || errors.Is(err, kube.ErrForbidden) {
			return err
		}
		return kube.NotYet(about(set, err))
	})
	if err != nil {
		in.say("delete by hand the pods of %v that have the annotation %s: %v", ref, templateAnnotation, err)
	}
}
