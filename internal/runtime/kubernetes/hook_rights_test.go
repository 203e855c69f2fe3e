package kubernetes

import (
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestARevertLeavesARunningHookItsRights(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"binding": aRevertLeavesARunningHookItsRights, "indirect": aRevertLeavesARoleThatOthersGiveAHook})
}

func aRevertLeavesARunningHookItsRights(m *machine) {
	role := func(name string) string { return object(rbac+"/v1", "Role", name, "rules: []") }
	binding := func(name, account string) string {
		return object(rbac+"/v1", "RoleBinding", name,
			"roleRef: {apiGroup: "+rbac+", kind: Role, name: "+name+"}, subjects: [{kind: ServiceAccount, name: "+account+"}]")
	}
	m.settle(1, configMap("own"))
	m.stalls("migrate", 2, configMap("own"), job("migrate", kubetest.Endless, "helm.sh/hook: post-upgrade", ""),
		role("migrator"), binding("migrator", "default"), role("other"), binding("other", "other"))
	m.k.Await("the hook", func() bool { return len(m.k.Ran(m.app)) == 1 })
	m.settle(2, configMap("own"))
	m.are(true, "batch/jobs/migrate", rbac+"/rolebindings/migrator", rbac+"/roles/migrator")
	m.are(false, rbac+"/rolebindings/other", rbac+"/roles/other")

	m.k.Send(http.MethodDelete, m.path("batch/jobs/migrate")+"?propagationPolicy=Background", nil)
	m.settle(2, configMap("own"))
	m.are(false, rbac+"/rolebindings/migrator", rbac+"/roles/migrator")
}

func aRevertLeavesARoleThatOthersGiveAHook(m *machine) {
	const clusterRoles = "/apis/" + rbac + "/v1/clusterroles/"
	aggregate := func(name, into string) {
		selectors := []any{kube.Object{"matchLabels": kube.Object{"into": name}}}
		m.k.Send(http.MethodPost, clusterRoles, kube.Object{
			"metadata": kube.Object{"name": name, "labels": kube.Object{"into": into}}, "aggregationRule": kube.Object{"clusterRoleSelectors": selectors},
		})
	}
	aggregate("middle", "top")
	aggregate("top", "nothing")
	for kind, name := range map[string]string{"Role": "migrator", "ClusterRole": "top"} {
		m.byHand(rbac+"/rolebindings/", name, nil, kube.Object{
			"roleRef": kube.Object{"apiGroup": rbac, "kind": kind, "name": name}, "subjects": []any{kube.Object{"kind": "ServiceAccount", "name": "default"}},
		})
	}
	m.settle(1, configMap("own"))
	m.stalls("migrate", 2, configMap("own"), job("migrate", kubetest.Endless, "helm.sh/hook: post-upgrade", ""), object(rbac+"/v1", "Role", "migrator", "rules: []"),
		object(rbac+"/v1", "ClusterRole", "part, labels: {into: middle}", "rules: []"), object(rbac+"/v1", "ClusterRole", "apart", "rules: []"))
	m.k.Await("the hook", func() bool { return len(m.k.Ran(m.app)) == 1 })
	left := func() []bool {
		m.settle(2, configMap("own"))
		return []bool{m.alive(rbac + "/roles/migrator"), m.k.Get(clusterRoles+"part") != nil, m.k.Get(clusterRoles+"apart") != nil}
	}
	m.equal("which roles stay while the hook runs", left(), "[true true false]")
	m.k.Send(http.MethodDelete, m.path("batch/jobs/migrate")+"?propagationPolicy=Background", nil)
	m.equal("which roles stay after it", left(), "[false false false]")
}
