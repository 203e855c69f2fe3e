package kubernetes

import (
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube/kubetest"
)

func TestARevertLeavesARunningHookItsRights(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"binding": aRevertLeavesARunningHookItsRights})
}

func aRevertLeavesARunningHookItsRights(m *machine) {
	const rbac = "rbac.authorization.k8s.io"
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
