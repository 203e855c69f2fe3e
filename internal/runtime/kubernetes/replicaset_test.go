package kubernetes

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestASetThatNoControllerRolls(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"replicaset": func(m *machine) {
			aBareSetsPodsFollowItsTemplate(m, func(argument string) string { return workload("ReplicaSet", "r", argument, "replicas: 2") })
		},
		"controller": func(m *machine) {
			aBareSetsPodsFollowItsTemplate(m, func(argument string) string {
				return object("v1", "ReplicationController", "web", "spec: {replicas: 2, template: {metadata: {labels: {app: r}}, spec: {containers: [{name: web, image: web, args: ["+argument+"]}]}}}")
			})
		},
		"given": aBareSetIsGivenBackWithItsOwnPods, "unchanged": anUnchangedSetNeedsNoRightsToItsPods, "unawaited": aSetThatIsNotWaitedForRollsToo,
		"hung": aRestartRollsAnInheritedSetThatIsNotReady, "edited": aSetThatWasEditedByHandStillRolls,
	})
}

// arguments are those of all the namespace's pods, in order.
func (m *machine) arguments() (all []string) {
	for _, pod := range m.get("pods").List("items") {
		all = append(all, fmt.Sprint(kube.Containers(pod)[0]["args"]))
	}
	return slices.Sorted(slices.Values(all))
}

func aBareSetsPodsFollowItsTemplate(m *machine, set func(argument string) string) {
	m.settle(1, set("one"))
	m.stalls(kubetest.LastWords, 2, set(kubetest.Broken))
	m.equal("the pods of a broken release", m.arguments(), "[[broken] [one]]")
	ran := len(m.k.Ran(m.app))
	m.settle(2, set("one"))
	m.equal("the pods that its revert makes", len(m.k.Ran(m.app))-ran, "1")
	m.equal("after its revert", m.arguments(), "[[one] [one]]")
	m.settle(3, set("two"))
	m.equal("after an upgrade", m.arguments(), "[[two] [two]]")
	before := len(m.k.Ran(m.app))
	m.settle(3, set("two"))
	m.equal("the pods that an agent's restart makes", len(m.k.Ran(m.app))-before, "0")
	m.restart = 1
	m.settle(3, set("two"))
	for _, pod := range m.get("pods").List("items") {
		m.equal("a pod's restart", pod.Text("metadata", "annotations", restartAnnotation), "1")
	}
}

func aBareSetIsGivenBackWithItsOwnPods(m *machine) {
	m.workloadByHand("apps/replicasets/", "r")
	m.stalls(kubetest.LastWords, 1, workload("ReplicaSet", "r", kubetest.Broken, ""))
	m.withdraw(1, false)
	m.equal("the lender's pod, and the set's", m.arguments(), "[<nil> [theirs]]")
}

func anUnchangedSetNeedsNoRightsToItsPods(m *machine) {
	narrow, set := m.limited("narrow", "* configmaps,replicasets"), workload("ReplicaSet", "r", "one", "")
	narrow.settle(1, set)
	narrow.settle(2, set, configMap("more"))
	m.equal("its template's digest", kube.PodOf(m.get("apps/replicasets/web")).Annotation(templateAnnotation), "")
	m.equal("what ran", m.k.Ran(m.app), "[web]")
}

func aSetThatIsNotWaitedForRollsToo(m *machine) {
	for i, argument := range []string{"one", "two"} {
		id := m.start(uint64(i+1), strings.Replace(workload("ReplicaSet", "r", argument, ""), "{name: web}", "{name: web, annotations: {lodestar/wait: 'false'}}", 1))
		m.awaitArgument(1, argument)
		m.Rig.Stop(id)
	}
}

func aRestartRollsAnInheritedSetThatIsNotReady(m *machine) {
	set := workload("ReplicaSet", "r", kubetest.Broken, "")
	m.stalls(kubetest.LastWords, 1, set)
	m.k.Send(http.MethodPatch, m.path("configmaps/lodestar."+m.app), kube.Object{"data": kube.Object{inventoryKey: `{"format":1,"generation":1,"holder":"a"}`}})
	m.stalls(kubetest.LastWords, 1, set)
	m.equal("its template's digest before the restart", kube.PodOf(m.get("apps/replicasets/web")).Annotation(templateAnnotation), "")
	m.restart = 1
	id := m.start(1, set)
	m.awaitPods(1, func(pod kube.Object) bool { return pod.Text("metadata", "annotations", restartAnnotation) == "1" })
	m.Rig.Stop(id)
}

func aSetThatWasEditedByHandStillRolls(m *machine) {
	m.settle(1, workload("ReplicaSet", "r", "one", ""))
	pod := kube.PodOf(m.get("apps/replicasets/web"))
	kube.Containers(pod)[0]["args"] = []any{"two"}
	m.edit("apps/replicasets/web", kube.Object{"spec": kube.Object{"template": pod}})
	m.settle(2, workload("ReplicaSet", "r", "two", ""))
	m.equal("the pods", m.arguments(), "[[two]]")
}
