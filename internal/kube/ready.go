package kube

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Types that more than one rule names.
const (
	Definition  = "apiextensions.k8s.io/CustomResourceDefinition"
	Job         = "batch/Job"
	StatefulSet = "apps/StatefulSet"
)

// number is 0 where there is none.
func (o Object) number(path ...string) int64 {
	text, _ := o.Get(path...).(json.Number)
	number, _ := text.Int64()
	return number
}

func (o Object) condition(kind string) Object {
	for _, condition := range o.List("status", "conditions") {
		if condition.Text("type") == kind {
			return condition
		}
	}
	return nil
}

// Is reports whether one of the object's conditions is true.
func (o Object) Is(condition string) bool { return o.condition(condition).Text("status") == "True" }

func explain(condition Object) string {
	return strings.Trim(condition.Text("reason")+": "+condition.Text("message"), ": ")
}

// Unready says why an object, as the server has it, is not yet working. The
// rules for workloads are those of kubectl rollout status.
func Unready(o Object) error {
	kind := o.Ref().Type()
	observes := o.Get("status", "observedGeneration") != nil || strings.HasPrefix(kind, "apps/") && kind != "apps/ControllerRevision"
	switch {
	case o.Get("metadata", "deletionTimestamp") != nil:
		return errors.New("it is being deleted")
	case observes && o.number("status", "observedGeneration") < o.number("metadata", "generation"):
		return errors.New("its controller has not yet seen the change")
	}
	wanted, status := o.number("spec", "replicas"), o.Map("status")
	atLeast := func(least int64, field, what string) error {
		if have := status.number(field); have < least {
			return fmt.Errorf("%d of %d pods are %s", have, least, what)
		}
		return nil
	}
	is := func(condition, otherwise string) error {
		if !o.Is(condition) {
			return errors.New(cmp.Or(explain(o.condition(condition)), otherwise))
		}
		return nil
	}
	rolls := o.Text("spec", "updateStrategy", "type") != "OnDelete"
	switch kind {
	case "apps/Deployment":
		if o.Is("ReplicaFailure") {
			return errors.New(explain(o.condition("ReplicaFailure")))
		}
		if old := status.number("replicas") - status.number("updatedReplicas"); old > 0 {
			return fmt.Errorf("%d of its pods are still of the version before", old)
		}
		return cmp.Or(atLeast(wanted, "updatedReplicas", "updated"), atLeast(wanted, "availableReplicas", "available"))
	case "apps/ReplicaSet":
		return atLeast(wanted, "availableReplicas", "available")
	case StatefulSet:
		if err := atLeast(wanted-o.number("spec", "updateStrategy", "rollingUpdate", "partition"), "updatedReplicas", "updated"); rolls && err != nil {
			return err
		}
		return atLeast(wanted, "readyReplicas", "ready")
	case "apps/DaemonSet":
		wanted = status.number("desiredNumberScheduled")
		if err := atLeast(wanted, "updatedNumberScheduled", "updated"); rolls && err != nil {
			return err
		}
		return atLeast(wanted, "numberAvailable", "available")
	case Job:
		if o.Is("Failed") {
			return errors.New("it failed: " + explain(o.condition("Failed")))
		} else if o.Get("spec", "suspend") == true {
			return nil
		}
		return is("Complete", "it has not completed")
	case "Pod":
		if status.Text("phase") == "Succeeded" {
			return nil
		}
		return is("Ready", "it is not ready")
	case Definition:
		return is("Established", "it is not established")
	}
	if o.condition("Ready") != nil {
		return is("Ready", "it is not ready")
	}
	return nil
}

// HoldsUp reports whether a StatefulSet waits for ever on a pod: one of a broken
// revision, which its controller does not replace when the set is turned back.
func HoldsUp(set, pod Object) bool {
	owned := slices.ContainsFunc(pod.List("metadata", "ownerReferences"), func(owner Object) bool { return owner.Text("uid") == set.Text("metadata", "uid") })
	revision := pod.Text("metadata", "labels", "controller-revision-hash")
	return set.Ref().Type() == StatefulSet && owned && !pod.Is("Ready") && pod.Get("metadata", "deletionTimestamp") == nil &&
		set.Text("spec", "updateStrategy", "type") != "OnDelete" && set.number("spec", "updateStrategy", "rollingUpdate", "partition") == 0 &&
		set.number("status", "observedGeneration") >= set.number("metadata", "generation") &&
		revision != set.Text("status", "updateRevision") && revision != set.Text("status", "currentRevision")
}

// Troubles says what keeps a pod from running, with its containers' last words.
func Troubles(pod Object) (lines []string) {
	if c := pod.condition("PodScheduled"); c.Text("status") == "False" {
		lines = append(lines, fmt.Sprintf("%v: %s", pod.Ref(), explain(c)))
	}
	for _, container := range slices.Concat(pod.List("status", "initContainerStatuses"), pod.List("status", "containerStatuses")) {
		if container["ready"] == true {
			continue
		}
		where := fmt.Sprintf("%v, container %s", pod.Ref(), container.Text("name"))
		if waiting := container.Map("state", "waiting"); waiting.Text("message") != "" {
			lines = append(lines, where+": "+explain(waiting))
		}
		for _, when := range []string{"state", "lastState"} {
			if ended := container.Map(when, "terminated"); ended.number("exitCode") != 0 {
				lines = append(lines, fmt.Sprintf("%s: exit status %d: %s", where, ended.number("exitCode"), strings.TrimSpace(explain(ended))))
				break
			}
		}
	}
	return lines
}
