package kubernetes

import (
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestANamespaceGetsItsLabelsBack(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"barred": aRevertLiftsAFailedPodSecurityLabel, "history": aRollbackUndoesOnlyLaterVersionsLabels, "install": aFailedInstallLeavesNoLabel,
		"undone": undoingARollbackBringsItsLabelsBack,
	})
}

func (m *machine) namespace(metadata string) string {
	return object("v1", "Namespace", m.app+", "+metadata, "")
}

func (m *machine) label(labels kube.Object) {
	m.k.Send(http.MethodPatch, m.path(""), kube.Object{"metadata": kube.Object{"labels": labels}})
}

func (m *machine) hasLabels(when, want string) {
	m.t.Helper()
	labels := m.get("").Map("metadata", "labels")
	delete(labels, "kubernetes.io/metadata.name")
	m.equal("the labels "+when, labels, want)
}

func aRevertLiftsAFailedPodSecurityLabel(m *machine) {
	const enforce = "pod-security.kubernetes.io/enforce"
	m.label(kube.Object{enforce: "baseline"})
	good := workload("Deployment", "d", "one", "")
	m.settle(1, good)
	id := m.start(2, m.namespace("labels: {"+enforce+": restricted, added: a, taken: a, shared: a}, annotations: {note: a}"), workload("Deployment", "d", kubetest.Broken, "strategy: {type: Recreate}"))
	m.awaitPods(0, func(pod kube.Object) bool { return pod.Is("Ready") })
	m.Rig.Stop(id)
	m.label(kube.Object{"taken": "b"})
	other := m.other()
	other.app = "other"
	other.settle(1, m.namespace("labels: {shared: a}"))
	m.settle(2, good)
	m.hasLabels("after the revert", "map["+enforce+":baseline shared:a taken:b]")
	m.equal("the annotations", m.get("").Get("metadata", "annotations"), "<nil>")
}

func aRollbackUndoesOnlyLaterVersionsLabels(m *machine) {
	m.label(kube.Object{"theirs": "a"})
	first := m.namespace("labels: {first: a, both: a}")
	m.settle(1, first)
	m.settle(2, configMap("second"))
	m.hasLabels("once the manifest has left", "map[both:a first:a theirs:a]")
	for generation, back := range []string{configMap("second"), first} {
		m.settle(uint64(3*generation+3), m.namespace("labels: {both: b, theirs: b}"))
		m.settle(uint64(3*generation+4), m.namespace("labels: {both: c, theirs: c, last: c}"))
		m.settle(uint64(3*generation+5), back)
		m.hasLabels("after a rollback", "map[both:a first:a theirs:a]")
	}
	m.settle(9, m.namespace("labels: {first: a}"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi"))) // which keeps the inventory
	m.hasLabels("after a deploy that drops one", "map[first:a theirs:a]")
	m.withdraw(10, false)
	m.settle(11, configMap("second"))
	m.hasLabels("after a removal and an install", "map[first:a theirs:a]")
}

func aFailedInstallLeavesNoLabel(m *machine) {
	m.tries(1, m.namespace("labels: {a: a}"))
	m.withdraw(1, false)
	m.hasLabels("once it is undone", "map[]")
	m.stalls(kubetest.LastWords, 2, m.namespace("labels: {a: a}"), workload("Deployment", "d", kubetest.Broken, ""))
	m.settle(3, configMap("mended"))
	m.hasLabels("after a deploy that follows a held one", "map[]")
}

func undoingARollbackBringsItsLabelsBack(m *machine) {
	m.label(kube.Object{"a": "theirs"})
	m.settle(1, configMap("first"))
	m.settle(2, m.namespace("labels: {a: ours}"))
	m.settle(3, configMap("third"))
	m.settle(4, configMap("fourth"))
	for i, step := range []struct{ to, want string }{{"third", "ours"}, {"fourth", "ours"}, {"skipped", "ours"}, {"first", "theirs"}} {
		m.rollback = uint64(5 + i)
		m.tries(m.rollback, configMap(step.to))
		m.hasLabels("after a rollback to the "+step.to, "map[a:"+step.want+"]")
	}
	m.revert = m.rollback
	m.settle(m.revert, configMap("skipped"))
	m.hasLabels("after the revert of the last", "map[a:ours]")

	pod := object("v1", "Pod", "web-0", "spec: {containers: [{name: web, image: web}]}")
	m.settle(9, pod)
	m.tries(10, pod, m.namespace("labels: {a: failed}"))
	m.play("False", 0)
	m.revert = 10
	m.stalls("it is not ready", m.revert, pod)
	m.tries(11, configMap("next"))
	m.hasLabels("after a deploy that displaces a revert", "map[a:ours]")
}
