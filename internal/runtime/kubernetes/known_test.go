package kubernetes

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestKnownBugsOfARevert(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"binding": aRevertTakesARunningHooksRights, "item": aRevertBringsBackAnItemThatOthersRemoved})
}

func aRevertTakesARunningHooksRights(m *machine) {
	const binding = "rbac.authorization.k8s.io/rolebindings/migrator"
	m.settle(1, configMap("own"))
	m.stalls("migrate", 2, configMap("own"), job("migrate", kubetest.Endless, "helm.sh/hook: post-upgrade", ""),
		object("rbac.authorization.k8s.io/v1", "RoleBinding", "migrator",
			"roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: view}, subjects: [{kind: ServiceAccount, name: default}]"))
	m.k.Await("the hook", func() bool { return len(m.k.Ran(m.app)) == 1 })
	m.are(true, binding)
	m.settle(2, configMap("own"))
	m.are(true, "batch/jobs/migrate")
	knownbug.Shows(m.t, func() error {
		if !m.alive(binding) {
			return errors.New("the hook runs on without its RoleBinding")
		}
		return nil
	})
}

func aRevertBringsBackAnItemThatOthersRemoved(m *machine) {
	web, debug := kube.Object{"name": "http", "port": 80}, kube.Object{"name": "debug", "port": 81}
	m.byHand("services", "web", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{"ports": []any{web, debug}}})
	m.stalls(kubetest.LastWords, 1, workload("Deployment", "d", kubetest.Broken, ""), object("v1", "Service", "web", "spec: {ports: [{name: http, port: 80}]}"))
	m.k.Send(http.MethodPatch, m.path("services/web"), kube.Object{"spec": kube.Object{"ports": []any{web}}})
	m.equal("the ports that others have left", len(m.get("services/web").List("spec", "ports")), "1")
	m.withdraw(1, false)
	knownbug.Shows(m.t, func() error {
		if ports := m.get("services/web").List("spec", "ports"); len(ports) > 1 {
			return fmt.Errorf("the Service has %v", ports)
		}
		return nil
	})
}
