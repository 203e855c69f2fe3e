package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestAnAggregatedAPIThatIsDown(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"own": aReleaseThatBreaksItsOwnAPIIsTurnedBack, "dropping": aReleaseThatDropsAnUnservedObjectIsApplied,
		"blip":     eachFailureToReadAnOwnerHasTheWholeTime,
		"stranger": aClaimWhoseOwnerIsUnknownIsNeitherLostNorTaken, "unread": anObjectThatCannotBeReadHoldsUpNeitherHealthNorARemoval,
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
	m.Healthy(id)
	m.Loop.Await(func() bool { return strings.Contains(m.Last[id].Unpruned, "Widget dropping/w") })
	up()
	m.Loop.Await(func() bool { return m.Last[id].Unpruned == "" })
	m.k.Await("the pruning", func() bool { return !m.alive("dropping.example/widgets/w") })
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

	purge := m.removal(2, true).waits("PersistentVolumeClaim stranger/ledger")
	m.are(true, "ours.example/widgets/w")
	m.equal("what the purge says", purge.skip(deadline).ends().Left, mayBeLeft+"stranger/ledger")
	m.are(false, "ours.example/widgets/w", "configmaps/own")
	live := m.get(claim)
	m.equal("whether it is there, whether it is its own owner, and its label", []any{m.alive(claim), kube.Owns(live, live), owner(live)}, "[true true ]")
}

func eachFailureToReadAnOwnerHasTheWholeTime(m *machine) {
	const waiting = "PersistentVolumeClaim blip/data"
	theirs, down, up := m.widgets("blip.example")
	m.byHand("blip.example/widgets/", "w", nil, kube.Object{"apiVersion": theirs.APIVersion, "kind": theirs.Kind})
	m.byHand("persistentvolumeclaims", "data", nil, claimFields())
	m.edit(theClaim, kube.Object{"metadata": kube.Object{"ownerReferences": ownedBy(m.get("blip.example/widgets/w"))}})
	ours, _, _ := m.widgets("mine.example")
	m.settle(1, object(ours.APIVersion, ours.Kind, ours.Name, ""))
	// It may not delete its own, so it reads the other again at each check.
	removal := m.limited("keeping", "* configmaps,persistentvolumeclaims", "get widgets").removal(2, false)
	for range 2 {
		down()
		removal.skip(deadline).waits(waiting).skip(time.Second).waits(waiting)
		up()
		removal.until("its turn", func(p plan.Plan) bool { return len(p.Actions) > 0 })
	}
	m.equal("whether the claim was taken for untraceable", kube.Owns(m.get(theClaim), m.get(theClaim)), "false")
}

func anObjectThatCannotBeReadHoldsUpNeitherHealthNorARemoval(m *machine) {
	ref, down, up := m.widgets("unread.example")
	m.settle(1, configMap("own"))
	m.tries(2, configMap("own"), object(ref.APIVersion, ref.Kind, ref.Name, ""), workload("Deployment", "d", "one", ""))
	down()
	last := m.driven(2, configMap("own")).lastGood().until("a verdict", isFinal)
	m.equal("the revert's health, and whether it names the object", []any{last.Verdict, strings.Contains(fmt.Sprint(last.Untidy), ref.String())}, "[<nil> true]")
	m.are(false, "apps/deployments/web")
	m.equal("what a removal says", m.removal(3, false).waits(ref.String()).skip(deadline).ends().Left, "Kubernetes could not yet delete Widget unread/w")
	m.are(false, "configmaps/own")
	up()
	m.withdraw(4, false)
	m.are(false, "unread.example/widgets/w", "configmaps/lodestar.unread")
}
