package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWorkAndDataThatAnotherObjectStandsFor(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"owned": aCustomObjectsClaimStaysUntilAPurge, "kept": aPurgeSparesAnOwnedClaimThatIsToBeKept, "migrating": aNewerHookLetsARunningOneEnd,
		"hung": onlyAnOperatorGivesUpARunningHook, "untraced": aClaimThatCannotBeTracedIsNotLost,
	})
}

func aCustomObjectsClaimStaysUntilAPurge(m *machine) {
	const group, claims = "owning.example", "persistentvolumeclaims/"
	m.settle(1, definition(group, served("v1", "storage: true")), object(group+"/v1", "Widget", "db", ""), configMap("own"))
	widget := m.get(group + "/widgets/db")
	own := func(name string, owners ...kube.Object) {
		refs := m.get(name).List("metadata", "ownerReferences")
		for _, above := range owners {
			refs = append(refs, kube.Object{"apiVersion": above["apiVersion"], "kind": above["kind"], "name": above.Ref().Name, "uid": above.Text("metadata", "uid")})
		}
		m.k.Await("the owners of "+name, func() bool {
			return m.k.Send(http.MethodPatch, m.path(name), kube.Object{"metadata": kube.Object{"ownerReferences": refs}}) != nil
		})
	}
	for _, name := range []string{"between", "theirs"} {
		m.byHand("configmaps", name, nil, kube.Object{})
	}
	between, theirs := m.get("configmaps/between"), m.get("configmaps/theirs")
	own("configmaps/between", widget)
	all := map[string][]kube.Object{"direct": {widget}, "nested": {between}, "shared": {widget, theirs}, "adopted": {widget}}
	m.byHand("pods", "db", nil, kube.Object{"spec": kube.Object{
		"containers": []any{kube.Object{"name": "a", "image": "a"}},
		"volumes":    []any{kube.Object{"name": "scratch", "ephemeral": kube.Object{"volumeClaimTemplate": claimFields()}}},
	}})
	own("pods/db", widget)
	all["with-its-pod"], all["with-the-apps"] = []kube.Object{widget, m.get("pods/db")}, []kube.Object{widget, m.get("configmaps/own")}
	all["through-a-pod"], all["of-a-built-in"] = []kube.Object{m.get("pods/db")}, []kube.Object{m.get("configmaps/own")}
	m.byHand(claims, "db-scratch", nil, claimFields())
	own(claims+"db-scratch", m.get("pods/db"))
	for name, owners := range all {
		m.byHand(claims, name, nil, claimFields())
		own(claims+name, owners...)
	}
	m.withdraw(2, false)
	for name := range all {
		m.k.Await("the garbage collector", func() bool { return !kube.Owns(widget, m.get(claims+name)) && !kube.Owns(between, m.get(claims+name)) })
		m.are(true, claims+name)
		m.equal("whether "+name+" is its own owner", kube.Owns(m.get(claims+name), m.get(claims+name)), fmt.Sprint(name != "shared"))
	}
	m.k.Await("the scratch claim to go with its pod", func() bool { return !m.alive(claims + "db-scratch") })
	m.equal("the label of the shared one", owner(m.get(claims+"shared")), "")
	own(claims+"adopted", theirs)
	m.withdraw(3, true)
	m.are(false, claims+"direct", claims+"nested", claims+"through-a-pod", claims+"of-a-built-in")
	m.are(true, claims+"shared", claims+"adopted")
}

func aNewerHookLetsARunningOneEnd(m *machine) {
	const name, hook = "batch/jobs/migrate", "helm.sh/hook: 'pre-install,pre-upgrade'"
	m.stalls("it has not completed", 1, job("migrate", kubetest.Endless, hook, ""))
	m.awaitPods(1, kube.IsUnderWay)
	uid, pod := m.uid(name), m.get("pods").List("items")[0].Ref().Name
	id := m.start(2, job("migrate", "fine", hook, ""))
	m.Loop.Await(func() bool {
		return strings.Contains(m.Last[id].Problem, "earlier rollout's hook to end") || m.uid(name) != uid
	})
	m.equal("the running hook", m.uid(name), uid)
	m.k.Send(http.MethodPatch, m.path("pods/"+pod)+"/status", kube.Object{"status": kube.Object{"phase": "Succeeded"}})
	m.Healthy(id)
	m.equal("the pods that ran", len(m.k.Ran(m.app)), "2")
}

func aPurgeSparesAnOwnedClaimThatIsToBeKept(m *machine) {
	const group, claims = "keeping.example", "persistentvolumeclaims/"
	m.settle(1, definition(group, served("v1", "storage: true")), object(group+"/v1", "Widget", "db", ""))
	owners := []any{kube.Object{"apiVersion": group + "/v1", "kind": "Widget", "name": "db", "uid": m.uid(group + "/widgets/db")}}
	for name, annotations := range map[string]kube.Object{"kept": {"helm.sh/resource-policy": "keep"}, "plain": nil} {
		m.byHand(claims, name, nil, claimFields())
		m.k.Send(http.MethodPatch, m.path(claims+name), kube.Object{"metadata": kube.Object{"annotations": annotations, "ownerReferences": owners}})
	}
	m.withdraw(2, true)
	kept := m.get(claims + "kept")
	m.equal("whether the garbage collector must leave it", kept != nil && !kept.Deleting() && kube.Owns(kept, kept), "true")
	m.are(false, claims+"plain")
}

func onlyAnOperatorGivesUpARunningHook(m *machine) {
	const name, waiting = "batch/jobs/migrate", "unless --abandon gives it up"
	good := []string{configMap("own"), hook("migrate", "pre-rollback", "")}
	m.settle(1, good...)
	m.stalls("it has not completed", 2, job("migrate", kubetest.Endless, "helm.sh/hook: pre-upgrade", ""))
	m.awaitPods(1, kube.IsUnderWay)
	uid := m.uid(name)
	m.revert, m.abandon = 2, 2
	m.driven(2, good...).waits(waiting).skip(deadline / 2).ends()
	m.settle(3, configMap("hookless"))
	m.driven(4, hook("migrate", "pre-upgrade", "")).waits(waiting).skip(10 * deadline).waits(waiting)
	m.driven(5, hook("renamed", "pre-upgrade", "")).waits(waiting).skip(10 * deadline).waits(waiting)
	m.removal(6, true).waits(waiting).skip(10 * deadline).waits(waiting)
	m.equal("the running hook, and what ran", []any{m.uid(name), m.k.Ran(m.app)}, "["+uid+" [migrate]]")
	m.abandon = 7
	m.driven(7, hook("renamed", "pre-upgrade", "")).ends()
	m.equal("the hook once it is abandoned, and what ran", []any{m.uid(name), m.k.Ran(m.app)}, "[ [migrate renamed]]")
}

func aClaimThatCannotBeTracedIsNotLost(m *machine) {
	const widget, claim = "untraced.example/widgets/db", "persistentvolumeclaims/data"
	ref, _, _ := m.widgets("untraced.example")
	m.settle(1, object(ref.APIVersion, ref.Kind, "db", ""))
	m.byHand("secrets", "between", nil, kube.Object{})
	m.byHand("persistentvolumeclaims", "data", nil, claimFields())
	m.edit("secrets/between", kube.Object{"metadata": kube.Object{"ownerReferences": ownedBy(m.get(widget))}})
	m.edit(claim, kube.Object{"metadata": kube.Object{"ownerReferences": ownedBy(m.get("secrets/between"))}})
	verdict := m.limited("blind", "* configmaps,widgets").removal(2, false).until("a verdict", isFinal).Verdict
	m.equal("whether one that may not list claims says so", strings.Contains(fmt.Sprint(verdict), "cannot tell which claims would go with it"), "true")
	m.are(true, widget)
	m.limited("narrow", "* configmaps,widgets,persistentvolumeclaims").withdraw(2, false)
	m.are(false, widget)
	m.equal("whether the claim is its own owner", kube.Owns(m.get(claim), m.get(claim)), "true")
}
