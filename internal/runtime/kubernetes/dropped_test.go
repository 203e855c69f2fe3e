package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
)

func TestARollbackRestoresAFieldThatALaterReleaseDropped(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"dropped": aDroppedKeyReturns, "since": whatOthersDidAfterADropStays, "workload": aWorkloadsDroppedFieldsReturn, "unfit": aDroppedFieldThatNoLongerFitsStaysAway,
		"list": aDroppedListThatOthersHaveFilledStays,
	})
}

func aDroppedKeyReturns(m *machine) {
	m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "theirs"}})
	m.settle(1, configMap("own"))
	m.settle(2, object("v1", "ConfigMap", "given", "data: {a: ours}"))
	m.settle(3, configMap("given"))
	m.settle(4, configMap("own"))
	m.equal("the data", m.get("configmaps/given")["data"], "map[a:theirs]")
}

func whatOthersDidAfterADropStays(m *machine) {
	patch := func(fields kube.Object) { m.k.Send(http.MethodPatch, m.path("configmaps/given"), fields) }
	m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"same": "a", "second": "a", "taken": "a", "removed": "a"}})
	m.settle(1, configMap("own"))
	m.settle(2, object("v1", "ConfigMap", "given, finalizers: [a.example/ours]", "data: {same: a, taken: b, added: b}"))
	m.other().settle(3, object("v1", "ConfigMap", "given", "data: {second: b}"))
	m.settle(4, configMap("given"))
	patch(kube.Object{"data": kube.Object{"removed": nil}})
	m.settle(5, configMap("given"), configMap("next"))
	patch(kube.Object{"data": kube.Object{"taken": "c"}, "metadata": kube.Object{"finalizers": []any{"a.example/theirs"}}})
	m.settle(6, configMap("own"))
	given := m.get("configmaps/given")
	m.equal("what was given", []any{given["data"], given.Get("metadata", "finalizers")}, "[map[same:a second:a taken:c] [a.example/theirs]]")
}

// withPod is a Deployment whose pods have more in their spec.
func withPod(pod, more string) string {
	return strings.Replace(workload("Deployment", "d", "one", more), "spec: {containers", "spec: {"+pod+", containers", 1)
}

func aWorkloadsDroppedFieldsReturn(m *machine) {
	const web = "apps/deployments/web"
	m.workloadByHand("apps/deployments/", "d")
	pod := m.get(web).Map("spec", "template")
	pod.Set(kube.Object{"disk": "fast"}, "spec", "nodeSelector")
	pod.Set([]any{kube.Object{"name": "cache", "emptyDir": kube.Object{}}}, "spec", "volumes")
	pod.Set([]any{kube.Object{"key": "theirs", "operator": "Exists"}}, "spec", "tolerations")
	m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": kube.Object{"replicas": 2, "template": pod}})
	// Kubernetes never ends a rolling update that is scaled and changed to Recreate at once.
	m.k.Await("their update", func() bool {
		return kube.Unready(must(m.client.Get(m.t.Context(), m.get(web).Ref()))) == nil
	})
	m.byHand("services", "web", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{
		"sessionAffinity": "ClientIP", "selector": kube.Object{"app": "d"}, "ports": []any{kube.Object{"name": "http", "port": 80}},
	}})
	state := func() string { return fmt.Sprint(m.get(web)["spec"], m.get("services/web")["spec"]) }
	before := state()
	m.settle(1, configMap("own"))
	m.settle(2, withPod("nodeSelector: {disk: slow}, volumes: [{name: cache, emptyDir: {}}], tolerations: [{operator: Exists}]", "replicas: 3, strategy: {type: Recreate}"),
		object("v1", "Service", "web", "spec: {sessionAffinity: ClientIP, selector: {app: e}}"))
	m.settle(3, workload("Deployment", "d", "one", ""), object("v1", "Service", "web", ""))
	m.equal("what is dropped", []any{kube.PodOf(m.get(web)).Get("spec", "nodeSelector"), m.get("services/web").Get("spec", "sessionAffinity")}, "[<nil> None]")
	m.settle(4, configMap("own"))
	m.equal("after the rollback", state(), before)
}

func aDroppedFieldThatNoLongerFitsStaysAway(m *machine) {
	const web = "apps/deployments/web"
	patch := func(spec kube.Object) { m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": spec}) }
	m.workloadByHand("apps/deployments/", "d")
	m.settle(1, configMap("own"))
	m.settle(2, workload("Deployment", "d", "one", "strategy: {rollingUpdate: {maxSurge: 2}}"))
	m.settle(3, workload("Deployment", "d", "one", ""))
	patch(kube.Object{"strategy": kube.Object{"type": "Recreate", "rollingUpdate": nil}})
	m.settle(4, configMap("own"))
	m.equal("after the rollback", []any{m.argument(web), m.get(web).Get("spec", "strategy")}, "[[theirs] map[type:Recreate]]")
}

func aDroppedListThatOthersHaveFilledStays(m *machine) {
	const web = "apps/deployments/web"
	pullWith := func(name string) {
		pod := kube.Object{"spec": kube.Object{"imagePullSecrets": []any{kube.Object{"name": name}}}}
		m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": kube.Object{"template": pod}})
	}
	m.workloadByHand("apps/deployments/", "d")
	pullWith("old")
	m.settle(1, configMap("own"))
	m.settle(2, withPod("imagePullSecrets: [{name: old}]", ""))
	m.settle(3, workload("Deployment", "d", "one", ""))
	pullWith("new")
	m.settle(4, configMap("own"))
	m.equal("after the rollback", []any{m.argument(web), kube.PodOf(m.get(web)).Get("spec", "imagePullSecrets")}, "[[theirs] [map[name:new]]]")
}
