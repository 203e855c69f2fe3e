package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

// workloadByHand hands over a workload whose image the kubelet can pull.
func (m *machine) workloadByHand(collection, label string) {
	lender := m.other()
	lender.app = "lender"
	lender.settle(1, object("v1", "Pod", "lender", "spec: {containers: [{name: a, image: web}]}"))
	labels, image := kube.Object{"app": label}, kube.Containers(m.get("pods/lender"))[0].Text("image")
	m.byHand(collection, "web", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{
		"selector": kube.Object{"matchLabels": labels}, "template": kube.Object{
			"metadata": kube.Object{"labels": labels}, "spec": kube.Object{"containers": []any{kube.Object{"name": "web", "image": image, "args": []any{"theirs"}}}},
		},
	}})
	m.k.Await("the workload", func() bool { return fmt.Sprint(m.get(collection+"web").Get("status", "readyReplicas")) == "1" })
}

func aFailureRestoresWhatWasHandedOver(m *machine) {
	ours := kube.Object{ownerLabel: m.app}
	m.workloadByHand("apps/deployments/", "d")
	m.byHand("secrets", "web", ours, kube.Object{"stringData": kube.Object{"password": "old", "rotated": "a"}})
	m.byHand("services", "web", ours, kube.Object{"spec": kube.Object{"selector": kube.Object{"app": "d"}, "ports": []any{kube.Object{"name": "http", "port": 80}}}})
	state := func() string {
		return fmt.Sprint(m.get("apps/deployments/web")["spec"], m.get("services/web")["spec"], m.get("secrets/web")["data"])
	}
	before := state()
	m.env = map[string]string{"LEVEL": "info"}
	fail := func(generation uint64) {
		m.stalls(kubetest.LastWords, generation, workload("Deployment", "d", kubetest.Broken, "replicas: 2, strategy: {type: Recreate}"),
			object("v1", "Secret", "web", "stringData: {password: new, added: a}"),
			object("v1", "Service", "web", "spec: {type: NodePort, selector: {tier: e}, ports: [{name: http, port: 81}]}"))
	}
	fail(1)
	m.other().withdraw(1, false)
	m.equal("after a failed install", state(), before)

	m.settle(2, configMap("own"))
	fail(3)
	m.k.Send(http.MethodPatch, m.path("secrets/web"), kube.Object{"stringData": kube.Object{"rotated": "b"}})
	m.settle(3, configMap("own"))
	m.equal("after a revert", state(), strings.Replace(before, "rotated:YQ==", "rotated:Yg==", 1))
	m.equal("whether a copy is left", strings.Contains(fmt.Sprint(m.get("secrets")), ".before."), "false")
}

func aRestoredSetLosesItsBrokenPod(m *machine) {
	m.workloadByHand("apps/statefulsets/", "s")
	m.stalls(kubetest.LastWords, 1, workload("StatefulSet", "s", kubetest.Broken, ""))
	m.withdraw(1, false)
	m.k.Await("the pod as it was", func() bool {
		pod := m.get("pods/web-0")
		return pod.Is("Ready") && fmt.Sprint(kube.Containers(pod)[0]["args"]) == "[theirs]"
	})
}

func aSecondHandoverTakesNoFieldOfTheFirst(m *machine) {
	m.byHand("configmaps", "web", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"same": "a", "changed": "a"}})
	for range 2 { // the second apply shares no field
		m.settle(1, object("v1", "ConfigMap", "web", "data: {same: a, changed: b}"))
	}
	m.withdraw(1, false)
	m.settle(2, configMap("web"))
	m.equal("the data", m.get("configmaps/web")["data"], "map[changed:a same:a]")
}

func aRollbackToAVersionThatNeverRanGivesBack(m *machine) {
	m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "theirs"}})
	m.settle(1, configMap("first"))
	m.settle(3, configMap("third"), object("v1", "ConfigMap", "given", "data: {a: ours}"))
	m.rollback = 4
	m.settle(4, configMap("second"), configMap("migration, annotations: {helm.sh/hook: pre-upgrade}"))
	m.equal("what was given", m.get("configmaps/given")["data"], "map[a:theirs]")
	m.are(false, "configmaps/third")
	m.are(true, "configmaps/migration")
}

func aFailedTakeoverTakesNoField(m *machine) {
	const web = "apps/deployments/web"
	m.workloadByHand("apps/deployments/", "d")
	pod := m.get(web).Map("spec", "template")
	pod.Set(kube.Object{"disk": "fast"}, "spec", "nodeSelector")
	kube.Containers(pod)[0]["readinessProbe"] = kube.Object{"tcpSocket": kube.Object{"port": 80}}
	m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": kube.Object{"replicas": 2, "template": pod}})
	before := fmt.Sprint(m.get(web)["spec"])
	for i, unfit := range []string{
		workload("Deployment", "other", "one", ""),
		strings.Replace(workload("Deployment", "d", "one", ""), "args:", "readinessProbe: {exec: {command: [a]}}, args:", 1),
	} {
		m.fails("only just been handed over", uint64(i+1), unfit)
		m.withdraw(uint64(i+1), false)
		m.equal("the spec", m.get(web)["spec"], before)
	}
	for i, more := range []string{"", "strategy: {type: Recreate}", ""} {
		m.settle(uint64(i+3), workload("Deployment", "d", "one", more))
		spec := m.get(web).Map("spec")
		m.equal("their fields", []any{spec["replicas"], spec.Get("template", "spec", "nodeSelector")}, "[2 map[disk:fast]]")
	}
}

func aHandoverToTheReleasedVersionIsKnown(m *machine) {
	m.settle(1, configMap("first"))
	for _, applies := range []int{0, 2} { // before the rollback, by this version
		// As 1.0 left them: applied, and in an inventory with no other list.
		given, own := fmt.Sprint("given", applies), fmt.Sprint("own", applies)
		m.byHand("configmaps", given, kube.Object{ownerLabel: m.app}, kube.Object{})
		var refs []string
		for _, name := range []string{given, own} {
			applied := kube.Ref{APIVersion: "v1", Kind: "ConfigMap", Namespace: m.app, Name: name}.Object()
			applied.Set(m.app, "metadata", "labels", ownerLabel)
			refs = append(refs, string(must(json.Marshal(must(m.client.Write(m.t.Context(), kube.Apply(applied))).Ref()))))
		}
		m.inherit(strings.Join(refs, ","))
		for range applies {
			m.settle(1, configMap(given), configMap(own))
		}
		m.rollback = 2
		m.prunes(m.path("configmaps/"+own), m.rollback, configMap("earlier"))
		m.are(true, "configmaps/"+given)
		m.equal("whether it is given back", strings.Contains(m.Log(m.app), given+", which was there before"), "true")
	}
}
