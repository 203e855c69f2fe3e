package kubernetes

import (
	"fmt"
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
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
	m.awaitPods(4, kube.IsUnderWay)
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

func TestAManifestWithNoReplicasNeverScalesToOne(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"claims": aRevertKeepsTheClaimsOfASetThatOthersScaled, "counts": goingBackRestoresTheReplicasFromBefore, "anew": aWorkloadThatIsMadeAnewHasNoEarlierCount,
	})
}

func (m *machine) scale(name string, replicas int) {
	m.k.Send(http.MethodPatch, m.path(name)+"/scale", kube.Object{"spec": kube.Object{"replicas": replicas}})
}

func aRevertKeepsTheClaimsOfASetThatOthersScaled(m *machine) {
	const set, claim = "apps/statefulsets/web", "persistentvolumeclaims/data-web-1"
	release := func(argument, more string) string {
		return workload("StatefulSet", "s", argument, more+"persistentVolumeClaimRetentionPolicy: {whenScaled: Delete}, volumeClaimTemplates: [{metadata: {name: data}, "+claimSpec("1Gi")+"}]")
	}
	m.settle(1, release("one", ""))
	m.scale(set, 2)
	m.awaitPods(2, kube.IsUnderWay)
	want := "[2 " + m.uid(claim) + " true]"
	for i, replicas := range []string{"replicas: 2, ", "replicas: 3, "} {
		m.stalls(kubetest.LastWords, uint64(i+2), release(kubetest.Broken, replicas))
		m.settle(uint64(i+2), release("one", ""))
		m.equal("after the revert of "+replicas, []any{m.get(set).Get("spec", "replicas"), m.uid(claim), m.alive(claim)}, want)
	}
}

func goingBackRestoresTheReplicasFromBefore(m *machine) {
	const web = "apps/deployments/web"
	good, generation := workload("Deployment", "d", "one", ""), uint64(0)
	run := func(what string, want int, manifests ...string) {
		m.t.Helper()
		generation++
		m.tries(generation, manifests...)
		m.equal("the replicas after "+what, m.get(web).Get("spec", "replicas"), fmt.Sprint(want))
	}
	run("the install", 1, good)
	run("a release that names them", 2, workload("Deployment", "d", "one", "replicas: 2"))
	run("its rollback", 1, good)
	m.scale(web, 2)
	for what, manifest := range map[string]string{
		"a change that does not fit": workload("Deployment", "d", "one", "replicas: 0, strategy: {type: Recreate}"),
		"a replacement":              workload("Deployment", "e", "one", "replicas: 0"),
	} {
		run("the same version", 2, good)
		run(what, 0, manifest)
		run("the rollback of "+what, 2, good)
	}
	run("a release that names them", 3, workload("Deployment", "d", "one", "replicas: 3"))
	run("a later one that does not", 3, good, configMap("next"))
	run("one that leaves them empty", 3, workload("Deployment", "d", "one", "replicas: null"))
	run("a release that names them again", 1, workload("Deployment", "d", "one", "replicas: 1"))
	m.scale(web, 0)
	run("another, once it was stopped by hand", 2, workload("Deployment", "d", "two", "replicas: 2"))
	run("the rollback of both", 3, good)
	run("a release that parks it", 0, workload("Deployment", "d", "one", "replicas: 0"))
	run("a later one that names none", 3, good, configMap("last"))
	m.scale(web, 0)
	run("a release that starts it", 2, workload("Deployment", "d", "three", "replicas: 2"))
	run("its rollback to one that was stopped by hand", 0, good)
}

func aWorkloadThatIsMadeAnewHasNoEarlierCount(m *machine) {
	const web = "apps/deployments/web"
	claim := object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")) // which keeps the inventory
	good, named := workload("Deployment", "d", "one", ""), workload("Deployment", "d", "one", "replicas: 2")
	m.settle(1, good, claim)
	for i, end := range []func(){func() { m.withdraw(3, false) }, func() { m.k.Send(http.MethodDelete, m.path(web), kube.Object{}) }} {
		generation := uint64(4*i + 2)
		m.settle(generation, named, claim)
		end()
		m.settle(generation+2, good, claim)
		m.scale(web, 3+i)
		m.tries(generation+3, named, claim)
		m.settle(generation+3, good, claim)
		m.equal("the replicas after the revert", m.get(web).Get("spec", "replicas"), fmt.Sprint(3+i))
	}
	// An install that names them does not say that the note is stale. Only the removal does.
	m.settle(10, named, claim)
	m.withdraw(11, false)
	m.settle(12, named, claim)
	m.rollback = 13
	m.settle(13, good, claim)
	m.equal("the replicas after a rollback past the removal", m.get(web).Get("spec", "replicas"), "2")
}
