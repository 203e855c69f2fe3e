package kubernetes

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestKnownBugAPurgeMissesTheClaimsOfASetThatTheReleasedVersionRemoved(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"released": func(m *machine) {
		const claim = "persistentvolumeclaims/data-web-0"
		m.settle(1, storing(1))
		m.withdraw(2, false)
		// 7496711 gave the claim no label, and left no inventory.
		m.k.Send(http.MethodPatch, m.path(claim), kube.Object{"metadata": kube.Object{"labels": kube.Object{ownerLabel: nil}}})
		m.k.Send(http.MethodDelete, m.path("configmaps/lodestar.released"), kube.Object{})
		m.are(true, claim)
		m.equal("what the purge says", m.withdraw(3, true), mayBeLeft+"released/data-web-0")
		knownbug.Shows(m.t, func() error {
			if m.alive(claim) {
				return errors.New("the claim outlives the purge")
			}
			return nil
		})
	}})
}

func TestKnownBugsOfAKubernetesRollout(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"late-write": aLateWriteStaysIfItsMachineDies, "slow-hook": aSlowHookOfAnEarlierRolloutIsDeleted,
		"finalizer": aFinalizerKeepsAFailedReleasesWorkload, "hook-settings": aRevertLeavesAnUpgradeHooksSettings, "twins": theSecondOfTwoManifestsWins,
		"taken-field": aRevertDropsAFieldThatWasSomeoneElses, "adopted-pod": aNewSetPassesOnThePodThatItAdopts, "adopted-set": aRevertPrunesTheOwnerOfItsOwnSet,
	})
}

// shows is a known bug that shows while a condition holds.
func (m *machine) shows(holds bool, bug string) {
	m.t.Helper()
	knownbug.Shows(m.t, func() error {
		if holds {
			return errors.New(bug)
		}
		return nil
	})
}

func aLateWriteStaysIfItsMachineDies(m *machine) {
	m.settle(1, versioned("old")...)
	m.writesLate("b", func() { m.other().settle(2, versioned("new")...) })
	m.shows(m.get("configmaps/b").Text("data", "v") != "new", "the older generation has written over the newer")
}

func aSlowHookOfAnEarlierRolloutIsDeleted(m *machine) {
	const name = "batch/jobs/migrate"
	m.stalls("it has not completed", 1, job("migrate", kubetest.Endless, "helm.sh/hook: pre-install", ""))
	m.awaitPods(1, isUnderWay)
	in, uid := m.driven(2, io.Discard), m.uid(name)
	must(0, in.begin(m.t.Context(), nil))
	for range 2 {
		if _, err := in.startHook(m.t.Context(), m.get(name), "a newer rollout's"); !errors.Is(err, kube.ErrNotYet) {
			m.t.Fatal(err)
		}
		in.spendWaits()
	}
	m.shows(m.uid(name) != uid, "the hook was deleted in mid-run")
}

func aFinalizerKeepsAFailedReleasesWorkload(m *machine) {
	good := m.other()
	good.settle(1, configMap("own"))
	m.tries(2, definition("slow.example", served("v1", "storage: true")), workload("Deployment", "d", "one", ""), configMap("own"),
		object("slow.example/v1", "Widget", "w, finalizers: [a.example/slow]", ""))
	in := good.driven(2, io.Discard)
	in.confirmed = func() bool { return true }
	must(0, in.rollOut(m.t.Context()))
	must(0, in.settle(m.t.Context()))
	m.are(false, "slow.example/widgets/w")
	m.shows(m.alive("apps/deployments/web"), "the revert is ready, and the failed release's workload still runs")
}

func aRevertLeavesAnUpgradeHooksSettings(m *machine) {
	hook := func(version, events string) string {
		return object("v1", "ConfigMap", "web, annotations: {helm.sh/hook: '"+events+"'}", "data: {v: "+version+"}")
	}
	reverted := func(generation uint64, events string) string {
		m.settle(generation, hook("good", events))
		m.tries(generation+1, hook("bad", events))
		m.settle(generation+1, hook("good", events))
		return m.get("configmaps/web").Text("data", "v")
	}
	m.shows(reverted(1, "pre-install,pre-upgrade") != "good", "it has the failed release's content")
	m.equal("that of a hook that is a rollback's too", reverted(3, "pre-install,pre-upgrade,pre-rollback"), "good")
}

func theSecondOfTwoManifestsWins(m *machine) {
	m.settle(1, settings("a: one"), configMap("web, namespace: twins"))
	m.shows(m.get("configmaps/web").Get("data", "a") == nil, "the release is healthy without what its first manifest sets")
}

func settings(data string) string { return object("v1", "ConfigMap", "web", "data: {"+data+"}") }

func aRevertDropsAFieldThatWasSomeoneElses(m *machine) {
	m.settle(1, settings("own: one"))
	m.equal("the crew's key", m.k.Send(http.MethodPatch, m.path("configmaps/web"), kube.Object{"data": kube.Object{"key": "theirs"}}).Get("data", "key"), "theirs")
	m.tries(2, settings("own: two, key: ours"))
	m.settle(2, settings("own: one"))
	m.shows(m.get("configmaps/web").Get("data", "key") != "theirs", "the crew's key is gone")
}

func aNewSetPassesOnThePodThatItAdopts(m *machine) {
	m.settle(1, object("v1", "Pod", "first, labels: {app: r}", "spec: {containers: [{name: web, image: web, args: [one]}]}"))
	m.tries(2, workload("ReplicaSet", "r", kubetest.Broken, ""))
	m.shows(kube.Owns(m.get("apps/replicasets/web"), m.get("pods/first")), "a broken release is healthy on the pod of the one before")
}

func aRevertPrunesTheOwnerOfItsOwnSet(m *machine) {
	const set, deployment = "apps/replicasets/web", "apps/deployments/web"
	good := m.other()
	good.settle(1, strings.Replace(workload("ReplicaSet", "r", "one", ""), "{name: web}", "{name: web, labels: {app: r}}", 1))
	m.stalls(kubetest.LastWords, 2, workload("Deployment", "r", kubetest.Broken, ""))
	adopter := m.get(deployment)
	m.k.Await("the adoption", func() bool { return kube.Owns(adopter, m.get(set)) })
	in := good.driven(2, io.Discard)
	in.confirmed = func() bool { return true }
	must(0, in.rollOut(m.t.Context()))
	must(0, in.settle(m.t.Context()))
	m.are(false, deployment)
	left := m.get(set)
	m.shows(left == nil || kube.Owns(adopter, left), "the good set goes with the failed Deployment")
}
