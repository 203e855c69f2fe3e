package kubernetes

import (
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
)

func TestAnObjectThatCannotBeRead(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"revoked": aCheckInAnOutageIsNotHeldAgainstTheRelease, "converted": aRevertReachesTheOperatorOfAnUnreadableObject})
}

func aRevertReachesTheOperatorOfAnUnreadableObject(m *machine) {
	const group = "converted.example"
	const widget = "/apis/" + group + "/v2/namespaces/converted/widgets/w"
	kind := m.other()
	kind.app = "kind"
	kind.settle(1, definition(group, served("v1", "storage: true"), served("v2", "storage: false")))
	convert := func(conversion kube.Object) {
		m.k.Send(http.MethodPatch, "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets."+group, kube.Object{"spec": kube.Object{"conversion": conversion}})
	}
	m.k.Await("the kind", func() bool { return m.k.Get("/apis/"+group+"/v2") != nil && m.get(group+"/widgets/") != nil })
	release := func(argument string) []string {
		return []string{workload("Deployment", "d", argument, ""), object(group+"/v2", "Widget", "w", "")}
	}
	m.settle(1, release("one")...)
	m.tries(2, release("two")...)
	// Nothing listens there.
	convert(kube.Object{"strategy": "Webhook", "webhook": kube.Object{"conversionReviewVersions": []any{"v1"}, "clientConfig": kube.Object{"url": "https://" + m.k.Address()}}})
	m.k.Await("the webhook", func() bool { return m.k.Get(widget) == nil })
	id := m.start(2, release("one")...)
	m.awaitArgument(1, "one")
	convert(kube.Object{"strategy": "None", "webhook": nil})
	m.Healthy(id)
}

func aCheckInAnOutageIsNotHeldAgainstTheRelease(m *machine) {
	on := m.limited("revoked", "* configmaps")
	id := on.start(1, configMap("web"))
	on.Healthy(id)
	m.k.Send(http.MethodDelete, m.path("serviceaccounts/revoked"), kube.Object{})
	on.Loop.Await(func() bool { return strings.Contains(on.Last[id].Problem, "Unauthorized") })
	m.equal("whether the check was refused, and the instance has ended", []bool{on.Last[id].Refused, on.Last[id].Exited}, "[true false]")
}
