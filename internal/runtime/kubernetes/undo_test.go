package kubernetes

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestWhatUndoingAFailureLeaves(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"policy": aFailedReleasesPolicyDeletesNoClaim, "rescaled": aPrunedWorkloadReturnsAtItsScale, "placeholder": aRestoreLeavesWhatOthersDidSince,
		"operator": anOperatorIsNotPrunedBeforeItsObject, "addresses": aServiceAndAnAccountOutlastTheTrial,
		"two-steps": anOperatorOutlastsAnObjectThatAnEarlierVersionDropped, "held": aRollbackOfAnInstallGivesBack, "sick": aSoundReleaseReachesABrokenSet,
		"finalizer": aFinalizerKeepsOnlyWhatMayRunIt, "hook-settings": aRevertRestoresAnUpgradeHooksSettings,
	})
}

func aFailedReleasesPolicyDeletesNoClaim(m *machine) {
	const claim, policy = "persistentvolumeclaims/data-web-0", "serviceName: other, persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}, "
	broken := strings.NewReplacer("[one]", "["+kubetest.Broken+"]", "replicas:", policy+"replicas:").Replace(storing(1))
	m.settle(1, storing(1))
	want := "[" + m.uid(claim) + " true <nil>]"
	state := func() []any {
		return []any{m.uid(claim), m.alive(claim), m.get(claim).Get("metadata", "ownerReferences")}
	}
	fail := func(generation uint64) {
		id := m.start(generation, broken)
		m.k.Await("the set to own the claim", func() bool { return kube.Owns(m.get("apps/statefulsets/web"), m.get(claim)) })
		m.Rig.Stop(id)
	}
	fail(2)
	m.settle(2, storing(1))
	m.equal("after a revert", state(), want)
	m.withdraw(3, false)
	fail(4)
	m.withdraw(4, false)
	m.equal("after a failed install", state(), want)
}

func aPrunedWorkloadReturnsAtItsScale(m *machine) {
	const web = "apps/deployments/web"
	good := workload("Deployment", "d", "one", "")
	m.settle(1, good)
	m.k.Send(http.MethodPatch, m.path(web)+"/scale", kube.Object{"spec": kube.Object{"replicas": 2}})
	m.tries(2, configMap("unproven"))
	m.are(false, web)
	m.settle(2, good)
	m.equal("after a revert", m.get(web).Get("spec", "replicas"), "2")

	id := m.start(3, configMap("proven"))
	m.Healthy(id)
	m.Confirm(id)
	m.k.Await("the scale to be forgotten", func() bool { return m.inventory()["scales"] == nil })
}

func aRestoreLeavesWhatOthersDidSince(m *machine) {
	const web = "apps/deployments/web"
	template := func(fields kube.Object) {
		m.k.Send(http.MethodPatch, m.path(web), kube.Object{"spec": kube.Object{"template": fields}})
	}
	m.workloadByHand("apps/deployments/", "d")
	template(kube.Object{"spec": kube.Object{"nodeSelector": kube.Object{"disk": "fast"}}})
	m.byHand("configmaps", "keys", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "first"}})
	m.restart = 1 // which annotates the template
	m.tries(1, object("v1", "ConfigMap", "keys", "data: {}"), workload("Deployment", "d", "one", ""))
	m.k.Send(http.MethodPatch, m.path("configmaps/keys"), kube.Object{"data": kube.Object{"a": "rotated", "b": "second"}})
	template(kube.Object{"metadata": kube.Object{"annotations": kube.Object{"theirs": "a"}}, "spec": kube.Object{"nodeSelector": nil}})
	m.withdraw(1, false)
	m.equal("the keys", m.get("configmaps/keys")["data"], "map[a:rotated b:second]")
	pod := kube.PodOf(m.get(web))
	m.equal("the template", []any{pod.Get("metadata", "annotations"), pod.Get("spec", "nodeSelector"), m.argument(web)}, "[map[theirs:a] <nil> [theirs]]")
}

func anOperatorIsNotPrunedBeforeItsObject(m *machine) {
	const group, operator = "operated.example", "apps/deployments/web"
	kind := definition(group, served("v1", "storage: true"))
	m.settle(1, kind, object(group+"/v1", "Widget", "db", ""), workload("Deployment", "d", "one", ""), configMap("settings"))
	m.tries(2, kind)
	m.are(true, operator, "configmaps/settings")
	m.prunes(m.path(operator), 2, kind)
	m.has(false, "/apis/"+group+"/v1/namespaces/operator/widgets/db")
}

func aServiceAndAnAccountOutlastTheTrial(m *machine) {
	for i, c := range []struct{ name, manifest string }{
		{"services/web", object("v1", "Service", "web", "spec: {type: NodePort, ports: [{port: 80}]}")},
		{"serviceaccounts/web", object("v1", "ServiceAccount", "web", "")},
	} {
		m.settle(uint64(2*i+1), c.manifest)
		m.tries(uint64(2*i+2), configMap("next"))
		m.prunes(m.path(c.name), uint64(2*i+2), configMap("next"))
	}
}

func anOperatorOutlastsAnObjectThatAnEarlierVersionDropped(m *machine) {
	const group, name = "retiring.example", "apps/deployments/web"
	const widget = "/apis/" + group + "/v1/namespaces/two-steps/widgets/db"
	kind, operator := definition(group, served("v1", "storage: true")), workload("Deployment", "d", "one", "")
	m.settle(1, kind, object(group+"/v1", "Widget", "db, finalizers: [retiring.example/clean]", ""), operator)
	m.tries(2, kind, operator)
	id := m.start(3, kind)
	m.Healthy(id)
	m.are(true, name)
	m.Confirm(id)
	waits := func(who string) {
		m.Loop.Await(func() bool { return strings.Contains(m.Log(m.app), "it is being deleted") || !m.alive(name) })
		before, _, _ := strings.Cut(m.Log(m.app), "pruned Deployment")
		m.equal("whether "+who+" waits for the object", strings.Contains(before, "it is being deleted"), "true")
	}
	waits("the version")
	m.Loop.Idle(time.Millisecond)
	m.Loop.Await(func() bool { // a check that ran out of time is no verdict
		return m.Last[id].Exited || !m.Last[id].Refused && !strings.Contains(m.Last[id].Problem, "deadline exceeded")
	})
	m.equal("its health meanwhile", m.Last[id].Healthy, "true")
	m.equal("whether it is healthy before the wait is over", m.alive(name), "true")
	m.Rig.Stop(id)
	id = m.start(4, kind, configMap("next"))
	m.Healthy(id)
	m.Confirm(id)
	waits("the next one")
	m.k.Send(http.MethodPatch, widget, kube.Object{"metadata": kube.Object{"finalizers": nil}})
	m.k.Await("the pruning of the operator", func() bool { return !m.alive(name) })
}

func aRollbackOfAnInstallGivesBack(m *machine) {
	m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "theirs"}})
	m.tries(1, object("v1", "ConfigMap", "given", "data: {a: ours}"), configMap("own"))
	m.rollback = 2
	m.withdraw(2, false)
	m.equal("what was given", m.get("configmaps/given")["data"], "map[a:theirs]")
	m.are(false, "configmaps/own")
}

func aSoundReleaseReachesABrokenSet(m *machine) {
	m.stalls(kubetest.LastWords, 1, workload("StatefulSet", "s", kubetest.Broken, ""))
	m.settle(2, workload("StatefulSet", "s", "one", ""))
	m.equal("the pod", kube.Containers(m.get("pods/web-0"))[0]["args"], "[one]")
}

func aFinalizerKeepsOnlyWhatMayRunIt(m *machine) {
	const widget = "slow.example/widgets/w"
	named := func(name string) string {
		return strings.NewReplacer("{name: web}", "{name: "+name+"}", "app: d", "app: "+name).Replace(withPod("serviceAccountName: "+name, ""))
	}
	m.settle(1, configMap("own"))
	m.tries(2, definition("slow.example", served("v1", "storage: true")), configMap("own"), object("slow.example/v1", "Widget", "w, finalizers: [a.example/slow]", ""),
		workload("Deployment", "d", "one", ""), named("front"), named("operator"), object("networking.k8s.io/v1", "NetworkPolicy", "deny", "spec: {podSelector: {}}"),
		object(rbac+"/v1", "Role", "operator", "rules: [{apiGroups: [slow.example], resources: [widgets], verbs: [patch]}]"),
		object(rbac+"/v1", "RoleBinding", "operator", "roleRef: {apiGroup: "+rbac+", kind: Role, name: operator}, subjects: [{kind: ServiceAccount, name: operator}]"))
	revert := m.driven(2, configMap("own")).lastGood()
	revert.until("readiness", func(p plan.Plan) bool { return p.Verdict == nil })
	m.are(false, widget, "apps/deployments/web", "apps/deployments/front", "networking.k8s.io/networkpolicies/deny")
	m.are(true, "apps/deployments/operator", rbac+"/rolebindings/operator")
	m.equal("what it goes on without", revert.skip(deadline).ends().Left, "Widget finalizer/w")
	m.are(false, "apps/deployments/operator", rbac+"/rolebindings/operator")
	removal := m.removal(3, false).waits("it is being deleted")
	m.equal("what a removal says", removal.skip(deadline).ends().Left, "Kubernetes could not yet delete Widget finalizer/w")
}

func aRevertRestoresAnUpgradeHooksSettings(m *machine) {
	release := func(version, later string) (hooks []string) {
		for _, hook := range [][]string{{"before", "pre-install,pre-upgrade"}, {"after", "post-install,post-upgrade"}, {"both", "pre-upgrade,pre-rollback"}, {"password", "pre-install"}, {"changed", "pre-install" + later}} {
			hooks = append(hooks, object("v1", "ConfigMap", hook[0]+", annotations: {helm.sh/hook: '"+hook[1]+"'}", "data: {v: "+version+"}"))
		}
		return hooks
	}
	state := func(names ...string) (values []any) {
		for _, name := range names {
			values = append(values, m.get("configmaps/"+name).Get("data", "v"))
		}
		return values
	}
	m.settle(1, release("first", "")...)
	m.settle(2, release("good", "")...)
	m.tries(3, release("bad", ",pre-upgrade")...)
	m.settle(3, release("good", "")...)
	m.equal("after the revert", state("before", "after", "both", "password", "changed"), "[good good good first good]")
}
