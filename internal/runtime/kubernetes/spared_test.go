package kubernetes

import (
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWorkAndDataThatAnotherObjectStandsFor(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"owned": aCustomObjectsClaimStaysUntilAPurge, "migrating": aNewerHookLetsARunningOneEnd})
}

func aCustomObjectsClaimStaysUntilAPurge(m *machine) {
	const group, claim = "owning.example", "persistentvolumeclaims/data"
	m.settle(1, definition(group, served("v1", "storage: true")), object(group+"/v1", "Widget", "db", ""))
	widget := m.get(group + "/widgets/db")
	m.byHand("persistentvolumeclaims", "data", nil, claimFields())
	owners := []any{kube.Object{"apiVersion": group + "/v1", "kind": "Widget", "name": "db", "uid": widget.Text("metadata", "uid"), "controller": true}}
	m.k.Send(http.MethodPatch, m.path(claim), kube.Object{"metadata": kube.Object{"ownerReferences": owners}})
	m.equal("whether it is owned", kube.Owns(widget, m.get(claim)), "true")
	m.withdraw(2, false)
	m.k.Await("the garbage collector", func() bool { return !kube.Owns(widget, m.get(claim)) })
	m.are(true, claim)
	m.withdraw(3, true)
	m.k.Await("the purge of the claim", func() bool { return m.get(claim) == nil })
}

func aNewerHookLetsARunningOneEnd(m *machine) {
	const name, hook = "batch/jobs/migrate", "helm.sh/hook: 'pre-install,pre-upgrade'"
	m.stalls("it has not completed", 1, job("migrate", kubetest.Endless, hook, ""))
	m.awaitPods(1, isUnderWay)
	uid, pod := m.uid(name), m.get("pods").List("items")[0].Ref().Name
	id := m.start(2, job("migrate", "fine", hook, ""))
	m.Loop.Await(func() bool {
		return strings.Contains(m.Last[id].Problem, "earlier rollout's to end") || m.uid(name) != uid
	})
	m.equal("the running hook", m.uid(name), uid)
	m.k.Send(http.MethodPatch, m.path("pods/"+pod)+"/status", kube.Object{"status": kube.Object{"phase": "Succeeded"}})
	m.Healthy(id)
	m.equal("the pods that ran", len(m.k.Ran(m.app)), "2")
}
