package kubernetes

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
)

func TestAnAggregatedAPIThatIsDown(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"own": aReleaseThatBreaksItsOwnAPIIsTurnedBack, "dropping": aReleaseThatDropsAnUnservedObjectIsApplied,
		"stranger": aClaimWhoseOwnerIsUnknownIsNeitherLostNorTaken, "twice": eachFailureToReadAnOwnerHasTheWholeTime,
	})
}

// widgets has another app define a kind, and names an object of it. That kind's
// requests can then be passed on to a service that is missing, and taken back.
func (m *machine) widgets(group string) (ref kube.Ref, down, up func()) {
	const services = "/apis/apiregistration.k8s.io/v1/apiservices/v1."
	kind := m.other()
	kind.app = group
	kind.settle(1, definition(group, served("v1", "storage: true")))
	pass := func(service any) {
		m.k.Await("the APIService", func() bool {
			byHand := kube.Object{"labels": kube.Object{"kube-aggregator.kubernetes.io/automanaged": nil}}
			return m.k.Send(http.MethodPatch, services+group, kube.Object{"metadata": byHand, "spec": kube.Object{"service": service}}) != nil
		})
		m.k.Await("its effect", func() bool {
			isUp := m.k.Get("/apis/"+group+"/v1") != nil && m.get(group+"/widgets/") != nil
			return isUp == (service == nil)
		})
	}
	pass(nil)
	ref = kube.Ref{APIVersion: group + "/v1", Kind: "Widget", Namespace: m.app, Name: "w"}
	return ref, func() { pass(kube.Object{"namespace": m.app, "name": "missing"}) }, func() { pass(nil) }
}

func aReleaseThatBreaksItsOwnAPIIsTurnedBack(m *machine) {
	ref, down, up := m.widgets("own.example")
	release := func(argument string) []string {
		return []string{workload("Deployment", "d", argument, ""), object(ref.APIVersion, ref.Kind, ref.Name, "")}
	}
	m.settle(1, release("one")...)
	uid, id := m.uid("own.example/widgets/w"), m.start(2, release("two")...)
	m.Healthy(id)
	down()
	m.Loop.Await(func() bool { return strings.Contains(m.Last[id].Problem, "503") })
	if last := m.Last[id]; last.Refused {
		m.t.Fatalf("the deadline stands still: %+v", last)
	}
	m.Rig.Stop(id)

	id = m.start(2, release("one")...)
	m.awaitArgument(1, "one")
	up()
	m.Healthy(id)
	m.equal("the object", m.uid("own.example/widgets/w"), uid)
}

func aReleaseThatDropsAnUnservedObjectIsApplied(m *machine) {
	ref, down, up := m.widgets("dropping.example")
	m.settle(1, workload("Deployment", "d", "one", ""), object(ref.APIVersion, ref.Kind, ref.Name, ""))
	down()
	id := m.start(2, workload("Deployment", "d", "two", ""))
	m.Confirm(id)
	m.awaitArgument(1, "two")
	up()
	m.Healthy(id)
	m.are(false, "dropping.example/widgets/w")
}

func aClaimWhoseOwnerIsUnknownIsNeitherLostNorTaken(m *machine) {
	const claim = "persistentvolumeclaims/ledger"
	ours, _, _ := m.widgets("ours.example")
	theirs, down, _ := m.widgets("theirs.example")
	m.settle(1, object(ours.APIVersion, ours.Kind, ours.Name, ""), configMap("own"))
	m.byHand("theirs.example/widgets/", theirs.Name, nil, kube.Object{"apiVersion": theirs.APIVersion, "kind": theirs.Kind})
	m.byHand("persistentvolumeclaims", "ledger", nil, claimFields())
	owners := []any{kube.Object{"apiVersion": theirs.APIVersion, "kind": theirs.Kind, "name": theirs.Name, "uid": m.uid("theirs.example/widgets/w")}}
	m.k.Send(http.MethodPatch, m.path(claim), kube.Object{"metadata": kube.Object{"ownerReferences": owners}})
	down()

	in := m.driven(2, io.Discard)
	in.ID, in.purges, in.log = "", true, freezing(func(string) { in.spendWaits() })
	if err := in.prune(m.t.Context(), must(loadInventory(m.t.Context(), m.client, m.app)), func(kube.Object) bool { return true }); err != nil {
		m.t.Fatal(err)
	}
	m.are(false, "ours.example/widgets/w", "configmaps/own")
	m.equal("what the purge says", m.withdraw(2, true), mayBeLeft+"stranger/ledger")
	live := m.get(claim)
	m.equal("whether it is there, whether it is its own owner, and its label", []any{m.alive(claim), kube.Owns(live, live), owner(live)}, "[true true ]")
}

// spendWaits ends the time of all that the instance waits for.
func (in *instance) spendWaits() {
	for ref := range in.waiting {
		in.waiting[ref] = time.Now().Add(-in.deadline())
	}
}

func eachFailureToReadAnOwnerHasTheWholeTime(m *machine) {
	ref, down, up := m.widgets("twice.example")
	m.settle(1, object(ref.APIVersion, ref.Kind, ref.Name, ""))
	in := m.driven(1, freezing(func(string) { up() }))
	in.ID, in.Spec.Rollout.Deadline = "", 100*in.Spec.Rollout.Deadline
	for range 2 {
		down()
		if live, _, err := in.readOwner(m.t.Context(), ref); live == nil {
			m.t.Fatalf("the owner was passed over: %v", err)
		}
		in.spendWaits()
	}
}

func TestKnownBugAnObjectThatCannotBeReadKeepsTheReleaseThatDropsItUnhealthy(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"unread": func(m *machine) {
		ref, down, _ := m.widgets("unread.example")
		m.settle(1, configMap("own"))
		m.other().tries(2, configMap("own"), object(ref.APIVersion, ref.Kind, ref.Name, ""))
		down()
		in := m.driven(2, io.Discard)
		must(0, in.rollOut(m.t.Context()))
		m.shows(in.settle(m.t.Context()) != nil, "the revert is applied, and does not count as healthy")
	}})
}
