package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWhatIsRefusedBeforeTheFirstWrite(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"operated": anOperatorsFieldIsNotTakenByTheReleaseThatDefinesItsKind,
		"twins":    twoManifestsForOneObjectAreRefused, "wrong": aWrongManifestIsRefusedBeforeTheMigration,
		"adopted-pod": aSetMayNotAdoptThePodBeforeIt, "adopted-set": aDeploymentMayNotAdoptASet,
		"taken-field": aFieldThatIsSomeoneElsesIsNotTaken, "shared-field": aRevertLeavesAFieldThatItShared, "by-hand": aChangeByHandLastsUntilTheNextVersion,
		"unfit": aChangeThatDoesNotFitDropsNothingOfOthers, "handed": aRevertReturnsWhatAHandedOverObjectHad, "items": whatOthersAddToAListOutlivesItsReturn,
	})
}

// refuses expects a version to fail with no write at all.
func (m *machine) refuses(want string, generation uint64, manifests ...string) {
	m.t.Helper()
	d := m.driven(generation, append(manifests, configMap("first"), hook("migrate", "pre-install,pre-upgrade", ""))...)
	d.before = func(write kube.Write) { m.t.Errorf("it wrote %v, and should say %q", write.Ref, want) }
	last := d.until("the refusal", isFinal)
	m.equal(fmt.Sprintf("whether %q says %q", last.Verdict, want), strings.Contains(fmt.Sprint(last.Verdict), want), "true")
}

func settings(data string) string { return object("v1", "ConfigMap", "web", "data: {"+data+"}") }

func (m *machine) edit(name string, fields kube.Object) {
	m.t.Helper()
	if m.k.Send(http.MethodPatch, m.path(name), fields) == nil {
		m.t.Fatalf("cannot edit %s", name)
	}
}

func taking(manifest string) string {
	return strings.Replace(manifest, "{name: web}", "{name: web, annotations: {lodestar/take-fields: 'true'}}", 1)
}

func twoManifestsForOneObjectAreRefused(m *machine) {
	m.refuses("ConfigMap twins/web is there twice", 1, settings("a: one"), configMap("web, namespace: twins"))
	role := func(namespace string) string {
		return object(rbac+"/v1", "ClusterRole", "twin, namespace: "+namespace, "")
	}
	m.refuses("ClusterRole twin is there twice", 2, role("a"), role("b"))
}

func aWrongManifestIsRefusedBeforeTheMigration(m *machine) {
	m.refuses("field not declared", 1, workload("Deployment", "d", "one", "replica: 2"))
	m.refuses("must be between 1 and 65535", 2, object("v1", "Service", "web", "spec: {ports: [{port: 70000}]}"))
	m.refuses("no such kind", 3, object("a.example/v1", "Gadget", "web", ""))
	m.byHand("secrets", "theirs", nil, kube.Object{})
	m.refuses("is not this app's", 4, object("v1", "Secret", "theirs", ""))
}

func aSetMayNotAdoptThePodBeforeIt(m *machine) {
	pod := object("v1", "Pod", "web-0, labels: {app: r}", "spec: {containers: [{name: web, image: web, args: [one]}]}")
	m.settle(1, pod)
	broken := workload("ReplicaSet", "r", kubetest.Broken, "")
	for _, set := range []string{
		broken, strings.Replace(broken, "matchLabels: {app: r}", "matchExpressions: [{key: app, operator: In, values: [q, r]}]", 1),
		workload("StatefulSet", "r", kubetest.Broken, ""), workload("DaemonSet", "r", kubetest.Broken, ""),
		object("v1", "ReplicationController", "web", "spec: {template: {metadata: {labels: {app: r}}, spec: {containers: [{name: web, image: web}]}}}"),
	} {
		m.refuses("matches the labels of Pod adopted-pod/web-0", 2, set)
	}
	m.settle(3, workload("ReplicaSet", "other", "one", ""))
	m.refuses("which it would adopt", 4, strings.Replace(pod, "app: r", "app: other", 1))
	m.settle(5, pod)
	m.settle(6, workload("Deployment", "r", "one", "")) // its sets select only their own pods
}

func aDeploymentMayNotAdoptASet(m *machine) {
	set := func(label string) string {
		return strings.Replace(workload("ReplicaSet", label, "one", ""), "{name: web}", "{name: web, labels: {app: "+label+"}}", 1)
	}
	m.settle(1, set("r"))
	m.refuses("the selector of Deployment adopted-set/web matches the labels of ReplicaSet adopted-set/web", 2, workload("Deployment", "r", kubetest.Broken, ""))
	m.settle(3, workload("Deployment", "d", "one", ""))
	m.refuses("which it would adopt", 4, set("d"))
	m.refuses("which it would adopt", 5, set("d"), workload("Deployment", "d", "one", ""))
}

func aFieldThatIsSomeoneElsesIsNotTaken(m *machine) {
	const web = "apps/deployments/web"
	good := []string{settings("own: one"), workload("Deployment", "d", "one", "")}
	m.settle(1, good...)
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"key": "theirs"}})
	pod := kube.PodOf(m.get(web))
	kube.Containers(pod)[0]["env"] = []any{kube.Object{"name": "LEVEL", "value": "debug"}}
	m.edit(web, kube.Object{"spec": kube.Object{"template": pod}})
	m.refuses("it would lose data.key, which someone else has set", 2, settings("own: two, key: ours"))
	m.refuses("containers[name=web].env[name=LEVEL].value", 2, strings.Replace(good[1], "args:", "env: [{name: LEVEL, value: info}], args:", 1))
	m.settle(2, good...)
	m.equal("the data", m.get("configmaps/web")["data"], "map[key:theirs own:one]")
	m.settle(3, taking(settings("key: ours")))
	m.equal("the data once it may be taken", m.get("configmaps/web")["data"], "map[key:ours]")
}

func aRevertLeavesAFieldThatItShared(m *machine) {
	m.settle(1, settings("own: one"))
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"key": "theirs"}})
	for m.restart = range uint64(2) {
		m.tries(2, settings("own: two, key: theirs"))
	}
	m.settle(2, settings("own: one"))
	m.equal("the data", m.get("configmaps/web")["data"], "map[key:theirs own:one]")
}

func aChangeByHandLastsUntilTheNextVersion(m *machine) {
	d := m.driven(1, settings("own: one"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")))
	d.ends()
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"own": "mended"}})
	d.ends()
	m.equal("after a check", m.get("configmaps/web")["data"], "map[own:mended]")
	m.edit("configmaps/web", kube.Object{"metadata": kube.Object{"annotations": kube.Object{"lodestar/applied": "an earlier version's"}}})
	d.ends()
	m.equal("after a check that finds a stamp put back by hand", m.get("configmaps/web")["data"], "map[own:mended]")
	for _, name := range []string{"configmaps/web", "persistentvolumeclaims/data"} {
		m.k.Send(http.MethodDelete, m.path(name), kube.Object{})
	}
	d.waits("PersistentVolumeClaim by-hand/data: it has been deleted")
	m.equal("what was deleted", m.get("configmaps/web")["data"], "map[own:one]")
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"own": "mended"}})
	m.settle(2, settings("own: one"))
	m.equal("after the next version", m.get("configmaps/web")["data"], "map[own:one]")
}

func aChangeThatDoesNotFitDropsNothingOfOthers(m *machine) {
	const web = "apps/deployments/web"
	m.settle(1, workload("Deployment", "d", "one", ""))
	pod := kube.PodOf(m.get(web))
	pod.Set(kube.Object{"disk": "fast"}, "spec", "nodeSelector")
	pod.Annotate("kubectl.kubernetes.io/restartedAt", "noon")
	m.edit(web, kube.Object{"spec": kube.Object{"template": pod}})
	m.refuses("it would lose spec.template.spec.nodeSelector", 2, workload("Deployment", "other", "one", ""))
	kube.Containers(pod)[0]["readinessProbe"] = kube.Object{"tcpSocket": kube.Object{"port": 80}}
	m.edit(web, kube.Object{"spec": kube.Object{"template": pod}})
	unfit := strings.Replace(workload("Deployment", "d", "one", ""), "args:", "readinessProbe: {exec: {command: [a]}}, args:", 1)
	m.refuses("which someone else has set", 3, unfit)
	m.settle(4, workload("Deployment", "d", "one", "strategy: {type: Recreate}"))
	m.equal("their field", kube.PodOf(m.get(web)).Get("spec", "nodeSelector"), "map[disk:fast]")
	m.settle(5, taking(unfit))
}

func aRevertReturnsWhatAHandedOverObjectHad(m *machine) {
	const web = "apps/deployments/web"
	m.workloadByHand("apps/deployments/", "d")
	pod := kube.PodOf(m.get(web))
	kube.Containers(pod)[0]["env"] = []any{kube.Object{"name": "LEVEL", "value": "debug"}}
	m.edit(web, kube.Object{"spec": kube.Object{"template": pod}})
	m.byHand("configmaps", "web", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "theirs", "b": "theirs"}})
	good := []string{settings("own: one"), workload("Deployment", "d", "one", "")}
	m.settle(1, good...)
	for i, key := range []string{"a", "b"} {
		m.tries(uint64(i+2), settings(key+": ours"), strings.Replace(good[1], "args:", "env: [{name: LEVEL, value: info}], args:", 1))
		m.settle(uint64(i+2), good...)
		m.equal("after the revert", []any{m.get("configmaps/web")["data"], kube.Containers(kube.PodOf(m.get(web)))[0]["env"]}, "[map[a:theirs b:theirs own:one] [map[name:LEVEL value:debug]]]")
	}
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"a": "rotated"}})
	m.refuses("it would lose data.a", 4, settings("a: ours"))
}

func whatOthersAddToAListOutlivesItsReturn(m *machine) {
	const web = "apps/deployments/web"
	m.workloadByHand("apps/deployments/", "d")
	m.tries(1, strings.Replace(workload("Deployment", "d", "one", ""), "args: [one]}", "args: [one], env: [{name: OURS, value: a}]}, {name: ours, image: web}", 1))
	pod := kube.PodOf(m.get(web))
	main, ours := kube.Containers(pod)[0], kube.Containers(pod)[1]
	main["env"], ours["workingDir"] = append(main.List("env"), kube.Object{"name": "THEIRS", "value": "b"}), "/theirs"
	pod.Set([]any{main, ours, kube.Object{"name": "theirs", "image": main["image"]}}, "spec", "containers")
	m.edit(web, kube.Object{"spec": kube.Object{"template": pod}})
	m.withdraw(1, false)
	var got []any
	for _, container := range kube.Containers(kube.PodOf(m.get(web))) {
		got = append(got, container["name"], container["args"], container["env"])
	}
	m.equal("the containers", got, "[web [theirs] [map[name:THEIRS value:b]] theirs <nil> <nil>]")
}

func anOperatorsFieldIsNotTakenByTheReleaseThatDefinesItsKind(m *machine) {
	release := func(fields string) []string {
		return []string{definition("operated.example", served("v1", "storage: true")), object("operated.example/v1", "Widget", "w", "spec: {"+fields+"}")}
	}
	m.settle(1, release("size: 1")...)
	m.edit("operated.example/widgets/w", kube.Object{"spec": kube.Object{"mode": "auto"}})
	m.refuses("it would lose spec.mode", 2, release("size: 2, mode: fast")...)
	m.settle(3, release("size: 2")...)
}
