package kube

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Types that more than one rule names.
const (
	Claim       = "PersistentVolumeClaim"
	CronJob     = "batch/CronJob"
	Definition  = "apiextensions.k8s.io/CustomResourceDefinition"
	Job         = "batch/Job"
	StatefulSet = "apps/StatefulSet"
)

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
// rules for workloads are those of kubectl rollout status, and the rest follow kstatus.
func Unready(o Object) error {
	kind := o.Ref().Type()
	controlled := strings.HasPrefix(kind, "apps/") && kind != "apps/ControllerRevision"
	switch {
	case o.Deleting():
		return errors.New("it is being deleted")
	case o.outdates(o.Map("status")) || controlled && o.Get("status", "observedGeneration") == nil:
		return errUnseen
	case o.Is("Stalled"):
		return errors.New("it has stalled: " + explain(o.condition("Stalled")))
	case o.Is("Reconciling"):
		return errors.New(cmp.Or(explain(o.condition("Reconciling")), "its controller is still at work"))
	}
	wanted, status := o.Number("spec", "replicas"), o.Map("status")
	atLeast := func(least int64, field, what string) error {
		if have := status.Number(field); have < least {
			return fmt.Errorf("%d of %d pods are %s", have, least, what)
		}
		return nil
	}
	is := func(condition, otherwise string) error {
		if o.outdates(o.condition(condition)) {
			return errUnseen
		} else if !o.Is(condition) {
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
		if old := status.Number("replicas") - status.Number("updatedReplicas"); old > 0 {
			return fmt.Errorf("%d of its pods are still of the version before", old)
		}
		return cmp.Or(atLeast(wanted, "updatedReplicas", "updated"), atLeast(wanted, "availableReplicas", "available"))
	case "apps/ReplicaSet", "ReplicationController":
		return atLeast(wanted, "availableReplicas", "available")
	case StatefulSet:
		if err := atLeast(wanted-o.Number("spec", "updateStrategy", "rollingUpdate", "partition"), "updatedReplicas", "updated"); rolls && err != nil {
			return err
		}
		if err := atLeast(wanted, "readyReplicas", "ready"); err != nil || o.Number("spec", "minReadySeconds") == 0 {
			return err // before Kubernetes 1.22, a set has neither of the other fields
		}
		return atLeast(wanted, "availableReplicas", "available")
	case "apps/DaemonSet":
		wanted = status.Number("desiredNumberScheduled")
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
		if HasStoppedServing(o) {
			return errors.New("it has ended, as when its node shuts down")
		} else if status.Text("phase") == "Succeeded" {
			return nil
		}
		return is("Ready", "it is not ready")
	case Definition:
		return is("Established", "it is not established")
	case Claim: // one that is pending may be waiting for its first pod
		if status.Text("phase") == "Lost" {
			return errors.New("its volume is lost")
		}
	}
	for _, verdict := range verdicts {
		if o.condition(verdict) != nil {
			return is(verdict, "it is not "+strings.ToLower(verdict))
		}
	}
	return nil
}

// HasStoppedServing reports whether a Pod that was to run for ever has ended. No kubelet starts it again.
func HasStoppedServing(o Object) bool {
	return o.Ref().Type() == "Pod" && o.Text("spec", "restartPolicy") == "Always" && IsOver(o)
}

// verdicts are the conditions in which controllers sum an object up.
var verdicts = []string{"Ready", "Available", "Programmed"}

var errUnseen = errors.New("its controller has not yet seen the change")

// outdates reports whether a status or a condition is about an earlier spec.
// Some controllers write the generation as text.
func (o Object) outdates(report Object) bool {
	seen, err := strconv.ParseInt(fmt.Sprint(report["observedGeneration"]), 10, 64)
	return err == nil && seen < o.Number("metadata", "generation")
}

// Reports says what a definition tells of a custom object's status: whether one
// may be written, and whether it shows a verdict, so that one always is.
func Reports(definition Object, apiVersion string) (may, must bool) {
	for _, version := range definition.List("spec", "versions") {
		if version.Text("name") == path.Base(apiVersion) {
			return version.Get("subresources", "status") != nil, slices.ContainsFunc(version.List("additionalPrinterColumns"), func(column Object) bool {
				return readyColumn.MatchString(column.Text("jsonPath"))
			})
		}
	}
	return false, false
}

var readyColumn = regexp.MustCompile(`^\.status\.conditions\[.*['"]Ready['"]`)

// Owns reports whether a pod is a workload's.
func Owns(workload, pod Object) bool {
	return slices.ContainsFunc(pod.List("metadata", "ownerReferences"), func(owner Object) bool { return owner.Text("uid") == workload.Text("metadata", "uid") })
}

// Initializing reports whether a pod is held by an init container.
func Initializing(pod Object) bool { return pod.condition("Initialized").Text("status") == "False" }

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
			if ended := container.Map(when, "terminated"); ended.Number("exitCode") != 0 {
				lines = append(lines, fmt.Sprintf("%s: exit status %d: %s", where, ended.Number("exitCode"), strings.TrimSpace(explain(ended))))
				break
			}
		}
	}
	return lines
}
