package kubernetes

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"lodestar/internal/runtime/health"
	"lodestar/internal/runtime/kube"
)

func TestAnObjectThatCannotBeRead(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"slow": aCheckThatRunsOutOfTimeIsNoOutage, "converted": aRevertReachesTheOperatorOfAnUnreadableObject})
}

func aCheckThatRunsOutOfTimeIsNoOutage(m *machine) {
	m.settle(1, workload("Deployment", "d", "one", ""))
	in := m.driven(1, io.Discard)
	in.followed = []*followed{{Ref: m.get("apps/deployments/web").Ref()}}
	m.equal("whether a prompt refusal is an outage", errors.Is(in.unlessOutage(m.t.Context(), kube.ErrUnavailable), kube.ErrUnavailable), "true")
	spent, cancel := context.WithTimeout(m.t.Context(), 0)
	defer cancel()
	m.k.Await("a check that counts against the release", func() bool {
		err := in.check(m.t.Context(), spent)
		return err != nil && !errors.As(err, new(health.Blind))
	})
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
	// As the owner of a claim, it is waited for until its time is up.
	in, ref := m.driven(2, io.Discard), kube.Ref{APIVersion: group + "/v2", Kind: "Widget", Namespace: m.app, Name: "w"}
	in.ID, in.log = "", freezing(func(string) { in.spendWaits() })
	live, unknown, err := in.readOwner(m.t.Context(), ref)
	m.equal("what is read of it, and how many kinds were waited for", []any{live == nil, unknown, err, len(in.waiting)}, "[true true <nil> 1]")

	id := m.start(2, release("one")...)
	m.awaitArgument(1, "one")
	convert(kube.Object{"strategy": "None", "webhook": nil})
	m.Healthy(id)
}
