package kubernetes

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWhatTheWayBackNeeds(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"removed": aRemovalKeepsASetsClaims, "added": goingBackKeepsTheClaimsOfAddedReplicas, "expired": goingBackRepeatsNoExpiredJob,
		"undone": undoingARemovalRepeatsNoInstall, "theirs": goingBackLeavesOthersFields, "items": whatIsGivenBackLacksWhatOthersRemoved,
		"backup": takingAnInstallBackWaitsForItsBackup,
	})
}

func storingWith(policy string, replicas int) string {
	return strings.Replace(storing(replicas), "replicas:", "persistentVolumeClaimRetentionPolicy: {"+policy+": Delete}, replicas:", 1)
}

func aRemovalKeepsASetsClaims(m *machine) {
	m.settle(1, storingWith("whenDeleted", 1))
	m.k.Await("the set to own it", func() bool { return kube.Owns(m.get("apps/statefulsets/web"), m.get(firstClaim)) })
	m.withdraw(2, false)
	m.equal("whether the claim stays, and its owners", []any{m.alive(firstClaim), m.get(firstClaim).Get("metadata", "ownerReferences")}, "[true <nil>]")
	m.withdraw(3, true)
	m.are(false, firstClaim)
}

func goingBackKeepsTheClaimsOfAddedReplicas(m *machine) {
	const added = "persistentvolumeclaims/data-web-1"
	m.settle(1, storingWith("whenScaled", 1))
	m.tries(2, storingWith("whenScaled", 2))
	m.settle(2, storingWith("whenScaled", 1))
	m.k.Await("the pod to go", func() bool { return m.get("pods/web-1") == nil })
	m.equal("whether the garbage collector leaves the claim", m.alive(added) && kube.Owns(m.get(added), m.get(added)), "true")
	m.withdraw(3, true)
	m.are(false, added, firstClaim)
}

func goingBackRepeatsNoExpiredJob(m *machine) {
	migrate := func(argument string) string { return job("migrate", argument, "", "ttlSecondsAfterFinished: 0") }
	expires := func() { m.k.Await("its expiry", func() bool { return m.get("batch/jobs/migrate") == nil }) }
	m.settle(1, migrate("one"))
	expires()
	m.tries(2, configMap("other"))
	m.other().settle(2, migrate("one"))
	m.equal("what ran", m.k.Ran(m.app), "[migrate]")
	m.tries(3, migrate("two"))
	expires()
	m.settle(3, migrate("one"))
	m.equal("what ran once other work had", m.k.Ran(m.app), "[migrate migrate migrate]")
}

func undoingARemovalRepeatsNoInstall(m *machine) {
	chart := func(data string) []string {
		return []string{
			object("v1", "Secret", "password, annotations: {helm.sh/hook: pre-install}", "data: {"+data+"}"), hook("init", "post-install", ""),
			object("v1", "ServiceAccount", "runner, annotations: {helm.sh/hook: pre-install}", ""), hook("patch", "post-install,post-upgrade", ""),
			object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")),
		}
	}
	is := func(when, want string) {
		m.t.Helper()
		m.equal(when, []any{m.get("secrets/password")["data"], m.alive("serviceaccounts/runner"), m.k.Ran(m.app)}, want)
	}
	m.settle(1, chart("a: AAAA")...)
	m.settle(2, chart("a: BBBB")...)
	m.withdraw(3, false)
	m.rollback = 4
	m.settle(4, chart("a: BBBB")...)
	is("after a rollback", "[map[a:AAAA] true [init patch patch patch]]")
	m.withdraw(5, false)
	m.settle(6, chart("a: CCCC, b: CCCC")...)
	is("after a deploy", "[map[a:AAAA b:CCCC] true [init patch patch patch init patch]]")
	m.withdraw(7, true)
	m.tries(8, chart("a: DDDD")[:1]...)
	m.withdraw(8, false)
	m.tries(9, chart("a: EEEE")...)
	m.equal("after a failed install", m.get("secrets/password")["data"], "map[a:EEEE]")
	m.withdraw(9, false)
	m.settle(10, chart("a: FFFF")...)
	m.equal("after one that made a claim", m.get("secrets/password")["data"], "map[a:EEEE]")
}

func goingBackLeavesOthersFields(m *machine) {
	sidecar := strings.Replace(workload("Deployment", "d", "one", ""), "containers: [", "containers: [{name: side, image: web}, ", 1)
	first := []string{settings("v: one, threshold: ours"), workload("Deployment", "d", "one", "")}
	m.settle(1, first...)
	m.settle(2, settings("v: two"), workload("Deployment", "d", "one", ""))
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"threshold": "theirs"}})
	for _, restart := range []uint64{0, 1} {
		m.rollback, m.restart = 3, restart
		last := m.driven(3, first...).lastGood().ends()
		m.equal("the data, and what was overwritten", []any{m.get("configmaps/web")["data"], last.Overwritten}, "[map[threshold:theirs v:one] ]")
	}
	// A replacement cannot leave them.
	m.settle(4, settings("v: two"), taking(strings.ReplaceAll(sidecar, "app: d", "app: e")))
	m.edit("apps/deployments/web", kube.Object{"spec": kube.Object{"minReadySeconds": 1}})
	m.rollback = 5
	m.equal("what was overwritten", m.driven(5, first...).lastGood().ends().Overwritten, fmt.Sprintf("spec.minReadySeconds of Deployment %s/web", m.app))
}

func whatIsGivenBackLacksWhatOthersRemoved(m *machine) {
	const web = "apps/deployments/web"
	setEnv := func(names ...string) {
		live := m.get(web)
		container := kube.Containers(kube.PodOf(live))[0]
		var env []any
		for _, name := range names {
			env = append(env, kube.Object{"name": name, "value": "a"})
		}
		container["env"] = env
		m.edit(web, kube.Object{"spec": kube.Object{"template": kube.PodOf(live)}})
	}
	fail := func(generation uint64, env string) {
		m.stalls(kubetest.LastWords, generation, strings.Replace(workload("Deployment", "d", kubetest.Broken, ""), "args:", "env: ["+env+"], args:", 1))
	}
	m.workloadByHand("apps/deployments/", "d")
	setEnv("KEPT", "DROPPED", "EARLY", "LATE")
	const kept, late = "{name: KEPT, value: a}, ", "{name: LATE, value: a}, "
	fail(1, kept+late+"{name: EARLY, value: a}, {name: DROPPED, value: a}")
	fail(2, kept+late+"{name: EARLY, value: a}")
	setEnv("KEPT", "LATE")
	fail(3, late+kept)
	setEnv("KEPT")
	m.withdraw(3, false)
	m.equal("the variables", kube.Containers(kube.PodOf(m.get(web)))[0]["env"], "[map[name:KEPT value:a] map[name:DROPPED value:a]]")
}

func takingAnInstallBackWaitsForItsBackup(m *machine) {
	takeBack := func(generation uint64) *driven {
		removal := m.removal(generation, false)
		removal.desired.GivesBack = true
		return removal
	}
	m.byHand("configmaps", "web", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"v": "theirs"}})
	m.settle(1, append(backedUp("one", kubetest.Broken), settings("v: ours"))...)
	removal := takeBack(2).waits("it failed").skip(deadline / 2).waits("it failed")
	m.are(true, theWorkload)
	removal.yielding().isCalledOff()
	m.settle(3, append(backedUp("two", "fine"), settings("v: ours"))...)
	takeBack(4).ends()
	m.equal("the app's workload, and what was handed over", []any{m.alive(theWorkload), m.get("configmaps/web")["data"]}, "[false map[v:theirs]]")
}
