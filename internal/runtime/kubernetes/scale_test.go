package kubernetes

import (
	"net/http"

	"lodestar/internal/runtime/kube"
)

func aWorkloadKeepsTheReplicasThatOthersGaveIt(m *machine) {
	const set, deployment = "apps/statefulsets/web", "apps/deployments/web"
	release := func(size, label, more string) []string {
		return []string{
			workload("StatefulSet", "s", "one", "persistentVolumeClaimRetentionPolicy: {whenScaled: Delete}, volumeClaimTemplates: [{metadata: {name: data}, "+claimSpec(size)+"}]"),
			workload("Deployment", label, "one", more),
		}
	}
	m.settle(1, release("1Gi", "d", "")...)
	for _, name := range []string{set, deployment} {
		m.k.Send(http.MethodPatch, m.path(name)+"/scale", kube.Object{"spec": kube.Object{"replicas": 2}})
	}
	m.awaitPods(4, isUnderWay)
	m.bind("persistentvolumeclaims/data-web-0")
	m.bind("persistentvolumeclaims/data-web-1")
	state := func() []any {
		return []any{m.get(set).Get("spec", "replicas"), m.get(deployment).Get("spec", "replicas"), m.uid("persistentvolumeclaims/data-web-1")}
	}
	want := "[2 2 " + m.uid("persistentvolumeclaims/data-web-1") + "]"
	m.settle(2, release("1Gi", "d", "strategy: {type: Recreate}")...)
	m.equal("after a change of strategy", state(), want)

	// The app moves while the set is on its way out.
	finalizers := func(names ...any) {
		m.k.Send(http.MethodPatch, m.path(set), kube.Object{"metadata": kube.Object{"finalizers": names}})
	}
	finalizers("a.example/slow")
	m.stalls("to be deleted", 3, release("2Gi", "e", "revisionHistoryLimit: 3")...)
	m.k.Await("the pods to be let go", func() bool { return len(m.get(set).Get("metadata", "finalizers").([]any)) == 1 })
	finalizers()
	m.other().settle(3, release("2Gi", "e", "revisionHistoryLimit: 3")...)
	m.equal("after their replacement", state(), want)
	m.settle(4, release("2Gi", "e", "")...)
	m.equal("after the next version", state(), want)
	m.equal("what that dropped", m.get(deployment).Get("spec", "revisionHistoryLimit"), "10")
}
