package kubernetes

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

// inNamespaces runs each test as an app whose namespace has its name.
func inNamespaces(t *testing.T, tests map[string]func(*machine)) {
	k := kubetest.Start(t, kubetest.Exec)
	for app, test := range tests {
		t.Run(app, func(t *testing.T) {
			t.Parallel()
			k.Send(http.MethodPost, "/api/v1/namespaces", kube.Object{"metadata": kube.Object{"name": app}})
			config := strings.Replace(string(must(os.ReadFile(k.Kubeconfig))), "user: test}", "user: test, namespace: "+app+"}", 1)
			must(0, os.WriteFile(k.Kubeconfig+app, []byte(config), 0o600))
			test(newMachine(t, k, k.Kubeconfig+app))
		})
	}
}

// path is that of an object, such as apps/deployments/web, in the app's namespace.
func (m *machine) path(name string) string {
	if parts := strings.Split(name, "/"); len(parts) == 3 {
		return fmt.Sprintf("/apis/%s/v1/namespaces/%s/%s/%s", parts[0], m.app, parts[1], parts[2])
	}
	return "/api/v1/namespaces/" + m.app + "/" + name
}

func (m *machine) get(name string) kube.Object { return m.k.Get(m.path(name)) }

func (m *machine) uid(name string) string { return m.get(name).Text("metadata", "uid") }

func (m *machine) equal(what string, got any, want string) {
	m.t.Helper()
	if fmt.Sprint(got) != want {
		m.t.Errorf("%s: got %v, want %s\n%s", what, got, want, m.Log(m.app))
	}
}

// stalls runs a version until it is unhealthy for a reason.
func (m *machine) stalls(reason string, generation uint64, manifests ...string) {
	m.t.Helper()
	must(0, os.RemoveAll(m.LogPath(m.app, false))) // the last instance may have given the same reason
	id := m.start(generation, manifests...)
	m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), reason) || m.Last[id].Healthy || m.Last[id].Exited })
	if last := m.Last[id]; last.Healthy || last.Exited {
		m.t.Fatalf("got %+v, want %q", last, reason)
	}
	m.Rig.Stop(id)
}

func object(version, kind, name, rest string) string {
	return fmt.Sprintf("{apiVersion: %s, kind: %s, metadata: {name: %s}, %s}", version, kind, name, rest)
}

func workload(kind, label, argument, more string) string {
	return object("apps/v1", kind, "web", fmt.Sprintf(`spec: {selector: {matchLabels: {app: %s}},
  template: {metadata: {labels: {app: %[1]s}}, spec: {containers: [{name: web, image: web, args: [%s]}]}}, %s}`, label, argument, more))
}

func (m *machine) argument(name string) any {
	return m.get(name).List("spec", "template", "spec", "containers")[0]["args"]
}

func claimSpec(size string) string {
	return "spec: {accessModes: [ReadWriteOnce], storageClassName: growing, resources: {requests: {storage: " + size + "}}}"
}

func (m *machine) bind(claim string) {
	m.k.Send(http.MethodPost, "/apis/storage.k8s.io/v1/storageclasses", kube.Object{"metadata": kube.Object{"name": "growing"}, "provisioner": "a.example/disk", "allowVolumeExpansion": true})
	m.k.Send(http.MethodPatch, m.path(claim)+"/status", kube.Object{"status": kube.Object{"phase": "Bound"}})
	// The API server admits a resize from a cache of the classes, which lags.
	m.k.Await("the storage class", func() bool {
		larger := kube.Object{"spec": kube.Object{"resources": kube.Object{"requests": kube.Object{"storage": "9Gi"}}}}
		return m.k.Send(http.MethodPatch, m.path(claim)+"?dryRun=All", larger) != nil
	})
}

func definition(group string, versions ...string) string {
	return object("apiextensions.k8s.io/v1", "CustomResourceDefinition", "widgets."+group,
		"spec: {group: "+group+", scope: Namespaced, names: {kind: Widget, plural: widgets}, versions: ["+strings.Join(versions, ", ")+"]}")
}

func served(name, more string) string {
	return "{name: " + name + ", served: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}, " + more + "}"
}

func TestChangesThatAPlainApplyCannotMake(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"both-ways": everyChangeCanBeMadeAndUndone, "handed": handedOverObjectsFollowTheRelease, "renamed": aRenamedServiceKeepsItsPort,
		"one-way": aRevertPassesOneWayChanges, "blocked": aRevertRestoresTheWorkloadPastARefusal, "sets": aStatefulSetKeepsItsPodsAndClaims,
		"wrong": nothingIsReplacedByAWrongManifest, "webhook": aWebhookDelaysAndCannotBlockItsRevert, "purge": aPurgeSparesWhatIsNotItsOwn,
		"shared": twoAppsMayBringOneDefinition, "silent": aPromisedStatusIsWaitedFor, "policy": whatAPolicyRefusesIsNotReplaced,
	})
}

func everyChangeCanBeMadeAndUndone(m *machine) {
	binding := func(role string) string {
		return object("rbac.authorization.k8s.io/v1", "RoleBinding", "web", "roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: "+role+"}")
	}
	first := []string{
		workload("Deployment", "d", "one", ""), workload("StatefulSet", "s", "one", ""), workload("DaemonSet", "one", "one", ""), binding("reader"),
		object("v1", "Service", "web", "spec: {clusterIP: None, ports: [{port: 80}]}"),
		object("v1", "Secret", "web", "stringData: {kept: a, revoked: b}"), object("v1", "Secret", "typed", "type: a"),
		object("v1", "ConfigMap", "web", "immutable: true, data: {a: one}"),
	}
	state := func() []any {
		return []any{
			m.get("apps/deployments/web").Get("spec", "strategy", "type"), m.get("apps/statefulsets/web").Get("spec", "updateStrategy", "type"),
			m.get("apps/daemonsets/web").Get("spec", "selector", "matchLabels", "app"), m.get("rbac.authorization.k8s.io/rolebindings/web").Get("roleRef", "name"),
			m.get("services/web").Get("spec", "type"), m.get("secrets/web")["data"], m.get("secrets/typed")["type"], m.get("configmaps/web")["data"],
		}
	}
	m.settle(1, first...)
	before, deployment := fmt.Sprint(state()), m.uid("apps/deployments/web")
	m.settle(2, workload("Deployment", "d", "one", "strategy: {type: Recreate}"), workload("StatefulSet", "s", "one", "updateStrategy: {type: OnDelete}"),
		workload("DaemonSet", "two", "one", ""), binding("writer"), object("v1", "Service", "web", "spec: {type: NodePort, ports: [{port: 80}]}"),
		object("v1", "Secret", "web", "stringData: {kept: a}"), object("v1", "Secret", "typed", "type: b"), object("v1", "ConfigMap", "web", "data: {a: two}"))
	m.equal("the upgrade", state(), "[Recreate OnDelete two writer NodePort map[kept:YQ==] b map[a:two]]")
	m.settle(3, first...)
	m.equal("the rollback", state(), before)
	m.equal("the Deployment", m.uid("apps/deployments/web"), deployment)
}

func handedOverObjectsFollowTheRelease(m *machine) {
	byHand := func(collection, name, field string, value kube.Object) {
		m.k.Send(http.MethodPost, m.path(collection), kube.Object{"metadata": kube.Object{"name": name, "labels": kube.Object{ownerLabel: m.app}}, field: value})
	}
	service := func(name, port string) string {
		return object("v1", "Service", name, "spec: {ports: [{name: http, port: "+port+"}]}")
	}
	for _, name := range []string{"same", "other"} {
		byHand("services", name, "spec", kube.Object{"ports": []any{kube.Object{"name": "http", "port": 80}}})
	}
	byHand("configmaps", "web", "data", kube.Object{"ours": "a", "theirs": "b"})
	address := m.get("services/other").Text("spec", "clusterIP")
	m.settle(1, service("same", "80"), service("other", "81"), object("v1", "ConfigMap", "web", "data: {ours: a}"))
	rest := []string{service("same", "8080"), service("other", "81"), configMap("web")}
	m.settle(2, rest...)
	ports := m.get("services/same").List("spec", "ports")
	m.equal("the ports", []any{len(ports), ports[0]["port"]}, "[1 8080]")
	m.equal("the address", m.get("services/other").Text("spec", "clusterIP"), address)
	m.equal("the data", m.get("configmaps/web")["data"], "map[theirs:b]")

	byHand("configmaps", "older", "data", nil)
	m.stalls(kubetest.LastWords, 3, append(rest, configMap("older"), workload("Deployment", "d", kubetest.Broken, ""))...)
	m.settle(3, rest...)
	m.has(true, m.path("configmaps/older"))
	m.has(false, m.path("apps/deployments/web"))
}

func aRenamedServiceKeepsItsPort(m *machine) {
	service := func(name string) string {
		return object("v1", "Service", name, "spec: {type: NodePort, ports: [{port: 80, nodePort: 30008}]}")
	}
	m.settle(1, service("web"), configMap("old"))
	m.stalls(kubetest.LastWords, 2, service("front"), workload("Deployment", "d", kubetest.Broken, ""))
	m.has(true, m.path("services/front"), m.path("configmaps/old"))
	m.settle(2, service("web"), configMap("old"))
	m.has(false, m.path("services/front"))
}

func aRevertPassesOneWayChanges(m *machine) {
	const claim = "persistentvolumeclaims/data"
	good := []string{
		object("v1", "PersistentVolumeClaim", "data", claimSpec("900M")), object("v1", "ConfigMap", "web", "data: {a: old}"),
		definition("one-way.example", served("v1", "storage: true")), workload("Deployment", "d", "one", ""),
	}
	m.settle(1, good...)
	m.bind(claim)
	uid := m.uid(claim)
	m.stalls(kubetest.LastWords, 2, object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), object("v1", "ConfigMap", "web", "immutable: true, data: {a: new}"),
		definition("one-way.example", served("v1", "storage: false"), served("v2", "storage: true")), workload("Deployment", "d", kubetest.Broken, ""))
	m.settle(2, good...)
	m.equal("the revert", []any{m.argument("apps/deployments/web"), m.get("configmaps/web")["data"], m.get(claim).Get(storagePath...)}, "[[one] map[a:old] 1Gi]")
	m.equal("the claim", m.uid(claim), uid)
}

func aRevertRestoresTheWorkloadPastARefusal(m *machine) {
	good := []string{object("v1", "ConfigMap", "web", "data: {a: old}"), workload("Deployment", "d", "one", "")}
	m.settle(1, good...)
	m.k.Send(http.MethodPatch, m.path("configmaps/web"), kube.Object{"data": kube.Object{"theirs": "b"}})
	m.stalls(kubetest.LastWords, 2, object("v1", "ConfigMap", "web", "immutable: true, data: {a: new}"), workload("Deployment", "d", kubetest.Broken, ""))
	m.fails("it holds keys that others wrote", 2, good...)
	m.equal("the revert", []any{m.argument("apps/deployments/web"), m.get("configmaps/web").Get("data", "theirs")}, "[[one] b]")
}

func aStatefulSetKeepsItsPodsAndClaims(m *machine) {
	const claim = "persistentvolumeclaims/data-web-0"
	set := func(label, size, more string) string {
		return workload("StatefulSet", label, "one", "volumeClaimTemplates: [{metadata: {name: data}, "+claimSpec(size)+"}], "+more)
	}
	m.settle(1, set("s", "1Gi", ""))
	m.bind(claim)
	uids := fmt.Sprint([]string{m.uid("pods/web-0"), m.uid(claim)})
	m.settle(2, set("s", "2Gi", "persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}"))
	m.fails("its claims would be deleted", 3, set("other", "2Gi", ""))
	m.settle(4, set("s", "1Gi", ""))
	m.equal("the pod and claim", []string{m.uid("pods/web-0"), m.uid(claim)}, uids)
	m.equal("the claim", []any{m.get(claim).Get(storagePath...), m.get(claim).Deleting()}, "[2Gi false]")
}

func nothingIsReplacedByAWrongManifest(m *machine) {
	service := func(port string) string { return object("v1", "Service", "web", "spec: {ports: [{port: "+port+"}]}") }
	claim := object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi"))
	m.settle(1, service("80"), claim)
	uid := m.uid("services/web")
	m.fails("must be between 1 and 65535", 2, service("70000"), claim)
	m.fails("immutable", 3, service("80"), strings.Replace(claim, "Once", "Many", 1))
	m.equal("the Service", m.uid("services/web"), uid)
	m.equal("the claim is being deleted", m.get("persistentvolumeclaims/data").Deleting(), "false")
}

func whatAPolicyRefusesIsNotReplaced(m *machine) {
	const admission, name = "admissionregistration.k8s.io/v1", "configmaps/web"
	crew := m.other()
	crew.app = "crew"
	crew.settle(1, object(admission, "ValidatingAdmissionPolicy", "frozen", `spec: {validations: [{expression: 'object.data == oldObject.data'}],
  matchConstraints: {resourceRules: [{apiGroups: [''], apiVersions: [v1], operations: [UPDATE], resources: [configmaps]}], objectSelector: {matchLabels: {lodestar/app: policy}}}}`),
		object(admission, "ValidatingAdmissionPolicyBinding", "frozen", "spec: {policyName: frozen, validationActions: [Deny]}"))
	m.settle(1, object("v1", "ConfigMap", "web", "data: {a: one}"))
	m.k.Await("the policy", func() bool {
		return m.k.Send(http.MethodPatch, m.path(name)+"?dryRun=All", kube.Object{"data": kube.Object{"a": "two"}}) == nil
	})
	uid, id := m.uid(name), m.start(2, object("v1", "ConfigMap", "web", "data: {a: two}"))
	m.Loop.Await(func() bool { return m.Last[id].Healthy || m.Last[id].Exited })
	m.equal("whether it was denied", strings.Contains(m.Last[id].Problem, "denied request"), "true")
	m.equal("the object", m.uid(name), uid)
}

func aWebhookDelaysAndCannotBlockItsRevert(m *machine) {
	webhook := func(resource string) string {
		return object("admissionregistration.k8s.io/v1", "ValidatingWebhookConfiguration", "policy", `webhooks: [{name: policy.a.example, sideEffects: None,
  admissionReviewVersions: [v1], clientConfig: {url: 'https://`+m.k.Address()+`'}, namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: webhook}},
  rules: [{apiGroups: ['*'], apiVersions: ['*'], resources: ['`+resource+`'], operations: ['*'], scope: Namespaced}]}]`) // or it would refuse the other tests' storage class
	}
	inForce := func(collection string) {
		m.k.Await("the webhook", func() bool {
			return m.k.Send(http.MethodPost, m.path(collection)+"?dryRun=All", kube.Object{"metadata": kube.Object{"name": "trial"}}) == nil
		})
	}
	const path = "/apis/admissionregistration.k8s.io/v1/validatingwebhookconfigurations/policy"
	m.settle(1, configMap("web"))
	m.stalls("Deployment webhook/web: ", 2, configMap("web"), webhook("*"), workload("Deployment", "d", kubetest.Broken, ""))
	inForce("configmaps")
	m.settle(2, configMap("web"))
	m.has(false, path)

	m.settle(3, webhook("secrets"))
	inForce("secrets")
	id := m.start(4, webhook("secrets"), object("v1", "Secret", "web", ""))
	m.Loop.Await(func() bool { return strings.Contains(m.Last[id].Problem, "failed calling webhook") })
	m.k.Send(http.MethodPatch, path, kube.Object{"webhooks": nil})
	m.Healthy(id)
}

func aPurgeSparesWhatIsNotItsOwn(m *machine) {
	const kept, widgets = "licence, annotations: {helm.sh/resource-policy: keep}", "/apis/purge.example/v1/namespaces/purge/widgets"
	kind := definition("purge.example", served("v1", "storage: true"))
	m.settle(1, kind, configMap(kept), configMap("second-"+kept), object("purge.example/v1", "Widget", "own", ""))
	m.k.Send(http.MethodPost, widgets, kube.Object{"apiVersion": "purge.example/v1", "kind": "Widget", "metadata": kube.Object{"name": "theirs"}})
	m.settle(2, kind, configMap(kept), object("purge.example/v1", "Widget", "own", ""))
	m.withdraw(3, true)
	m.has(true, m.path("configmaps/licence"), m.path("configmaps/second-licence"), widgets+"/theirs")
	m.has(false, widgets+"/own", m.path("configmaps/lodestar.purge"))
	m.equal("the definition is being deleted", m.k.Get("/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.purge.example").Deleting(), "false")
}

func twoAppsMayBringOneDefinition(m *machine) {
	const path = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shared.example"
	kind, second := definition("shared.example", served("v1", "storage: true")), newMachine(m.t, m.k, m.k.Kubeconfig)
	second.app = "second"
	m.settle(1, kind, kind)
	second.settle(1, kind, object("shared.example/v1", "Widget", "w", ""))
	second.withdraw(2, true)
	m.equal("its owner", owner(m.k.Get(path)), m.app)
}

func aPromisedStatusIsWaitedFor(m *machine) {
	kind := definition("silent.example", served("v1", `storage: true, subresources: {status: {}},
  additionalPrinterColumns: [{name: Ready, type: string, jsonPath: '.status.conditions[?(@.type=="Ready")].status'}]`))
	m.stalls("no controller has given it a status", 1, kind, object("silent.example/v1", "Widget", "w", ""))
	m.stalls("no controller has given it a status", 2, kind, object("silent.example/v1", "Widget", "w", ""))
	m.settle(3, kind, object("silent.example/v1", "Widget", "w, annotations: {lodestar/wait: 'false'}", ""))
	m.stalls("no controller has given it a status", 4, definition("may.example", served("v1", "storage: true, subresources: {status: {}}")), object("may.example/v1", "Widget", "w", ""))
}
