package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"lodestar/internal/content/digest"
	"lodestar/internal/runtime/kube"
)

// Two kinds of set need help to get their pods replaced. A StatefulSet's controller waits for ever on an
// unready pod of an earlier revision. No controller replaces the pods of a bare ReplicaSet or ReplicationController.

const (
	// templateAnnotation tells which template a bare set's pod was made from. Those of the template in the
	// set's firstAnnotation have none, so that they run on, and a set that never changes needs no rights to them.
	templateAnnotation = "lodestar/template"
	firstAnnotation    = "lodestar/first-template"
)

func neverRolls(kind string) bool {
	return kind == "apps/ReplicaSet" || kind == "ReplicationController"
}

func isTended(ref kube.Ref) bool { return ref.Type() == kube.StatefulSet || neverRolls(ref.Type()) }

// tend plans the next deletion of a set's pods, and returns all that are still to go.
// reverts says that the set is leaving a revision that has failed for one that was good.
func (p *planner) tend(set kube.Object, reverts bool) (outdated []kube.Object, _ error) {
	if !isTended(set.Ref()) {
		return nil, nil
	}
	pods, err := p.list(podKind, set.Ref().Namespace, kube.LabelSelector(set))
	switch isBare := neverRolls(set.Ref().Type()); {
	case isBare && errors.Is(err, kube.ErrForbidden) && kube.PodOf(set).Annotation(templateAnnotation) == "":
		return nil, nil
	case err != nil:
		return nil, err
	case isBare:
		return p.roll(set, pods)
	}
	return p.free(set, pods, reverts), nil
}

// free deletes at most one pod that holds up a StatefulSet.
func (p *planner) free(set kube.Object, pods []kube.Object, reverts bool) (stuck []kube.Object) {
	update := kube.UpdateOf(set, pods, func(pod kube.Object) bool { return owner(pod) == p.App })
	stoodStill := p.waited("a change", set.Ref(), update.State()) >= p.grace()
	switch pod, plain := update.Next(reverts); {
	case pod == nil || !plain && !stoodStill:
	case update.MayRepeat(): // the pod goes once the controller has seen the partition
		p.tidy(fmt.Sprintf("gave %v a partition of 0, or it would make %v again as it was", set.Ref(), pod.Ref()),
			kube.Patch(set, 0, "spec", "updateStrategy", "rollingUpdate", "partition"))
	default:
		p.tidy(fmt.Sprintf("deleted %v, which is of another revision and holds up its set", pod.Ref()), kube.DeleteUnchanged(pod))
	}
	return update.Stuck
}

// roll deletes a bare set's outdated pods: all that are unready, or one while every other is available.
// It is kube.ErrNotYet until all are of the present template, and ready: the set's status may not yet show the last deletion.
func (p *planner) roll(set kube.Object, pods []kube.Object) ([]kube.Object, error) {
	isReady := func(pod kube.Object) bool { return pod.Is("Ready") }
	pods = those(pods, func(pod kube.Object) bool { return kube.Owns(set, pod) && !pod.Deleting() && !kube.IsOver(pod) })
	outdated := those(pods, func(pod kube.Object) bool {
		return pod.Annotation(templateAnnotation) != kube.PodOf(set).Annotation(templateAnnotation)
	})
	allReady := int64(len(those(pods, isReady))) >= set.Number("spec", "replicas")
	serving, due := split(outdated, isReady)
	if len(due) == 0 && len(serving) > 0 && allReady && kube.Unready(set) == nil {
		due = serving[:1]
	}
	for _, pod := range due {
		if kube.Seen(set) {
			p.tidy(fmt.Sprintf("deleted %v, which is of an earlier template", pod.Ref()), kube.DeleteUnchanged(pod))
		}
	}
	if len(outdated) > 0 {
		return outdated, notYet("%d of its pods are still of the version before", len(outdated))
	} else if !allReady {
		return nil, notYet("not all its pods are ready")
	}
	return nil, nil
}

func (p *planner) changeBareSet(manifest, live kube.Object) error {
	pod := kube.PodOf(manifest)
	if pod == nil {
		return p.apply(manifest, live)
	}
	text, _ := json.Marshal(pod) // it came from JSON
	template, first := digest.Of(text).String()[:16], live.Annotation(firstAnnotation)
	switch {
	case live == nil:
		first = template
	case first == "" && kube.PodOf(live).Annotation(templateAnnotation) == "": // its pods are of the template that it has now
		would, err := p.try(kube.Apply(manifest.Clone()), "template")
		if errors.Is(err, kube.ErrNotYet) {
			return err
		} else if err == nil && reflect.DeepEqual(kube.PodOf(would), kube.PodOf(live)) {
			first = template
		}
	}
	manifest.Annotate(firstAnnotation, first)
	if template != first {
		pod.Annotate(templateAnnotation, template)
	}
	return p.apply(manifest, live)
}
