package kubernetes

import (
	"net/http"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestARevertBringsBackOnlyTheItemsThatTheAppRemoved(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"removed": anItemThatOthersRemovedStaysAway, "overwritten": anOverwrittenItemComesBack})
}

// failOverTwoPorts hands over a Service with ports 80 and 81 to an install that fails.
func failOverTwoPorts(m *machine, spec string) {
	ports := []any{kube.Object{"name": "http", "port": 80}, kube.Object{"name": "debug", "port": 81}}
	m.byHand("services", "web", kube.Object{ownerLabel: m.app}, kube.Object{"spec": kube.Object{"ports": ports}})
	m.stalls(kubetest.LastWords, 1, workload("Deployment", "d", kubetest.Broken, ""), object("v1", "Service", "web", spec))
}

func webPorts(m *machine) (numbers []any) {
	for _, port := range m.get("services/web").List("spec", "ports") {
		numbers = append(numbers, port["port"])
	}
	return numbers
}

func anItemThatOthersRemovedStaysAway(m *machine) {
	failOverTwoPorts(m, "spec: {ports: [{name: http, port: 80}]}")
	m.k.Send(http.MethodPatch, m.path("services/web"), kube.Object{"spec": kube.Object{"ports": []any{kube.Object{"name": "http", "port": 80}}}})
	m.equal("the ports that others have left", webPorts(m), "[80]")
	m.withdraw(1, false)
	m.equal("the ports after the revert", webPorts(m), "[80]")
}

func anOverwrittenItemComesBack(m *machine) {
	failOverTwoPorts(m, "spec: {ports: [{name: http, port: 82}]}")
	m.equal("the ports that the app has left", webPorts(m), "[82]")
	m.withdraw(1, false)
	m.equal("the ports after the revert", webPorts(m), "[80 81]")
}
