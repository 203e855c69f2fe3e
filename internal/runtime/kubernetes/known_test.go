package kubernetes

import (
	"fmt"
	"net/http"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestKnownBugsOfARevert(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"item": aRevertBringsBackAnItemThatOthersRemoved})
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
