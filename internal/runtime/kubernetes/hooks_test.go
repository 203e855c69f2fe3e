package kubernetes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func job(name, argument, annotations, more string) string {
	return object("batch/v1", "Job", name+", annotations: {"+annotations+"}", fmt.Sprintf(
		"spec: {backoffLimit: 0, template: {spec: {restartPolicy: Never, containers: [{name: %s, image: web, args: [%s]}]}}, %s}", name, argument, more))
}

func hook(name, events, annotations string) string {
	return job(name, "fine", "helm.sh/hook: '"+events+"', "+annotations, "")
}

func TestHooksAndJobs(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"life": hooksRunAtTheirEventsOnce, "failing": aFailedHookStopsAnUpgradeButNoRevert, "expiring": aJobThatExpiresRunsOnce, "repeated": aRepeatedVariableIsTheLastOne,
		"elsewhere": aDeleteHookPullsFromTheMachineThatRemovesTheApp, "backup": aRemovalWaitsForItsHook, "imageless": aRemovalWaitsForItsHooksImage,
	})
}

func hooksRunAtTheirEventsOnce(m *machine) {
	chart := func(argument string) []string {
		return []string{
			workload("Deployment", "d", argument, ""), hook("probe", "test", ""), hook("wipe", "pre-delete", ""), hook("sweep", "post-delete", ""),
			hook("migrate", "pre-install, pre-upgrade", "helm.sh/hook-delete-policy: hook-succeeded"), hook("schema", "pre-install", "helm.sh/hook-weight: '-1'"),
			hook("seed", "post-install,post-upgrade", ""), hook("undo", "pre-rollback", ""), object("v1", "Secret", "password, annotations: {helm.sh/hook: pre-install}", ""),
		}
	}
	seen := 0
	ran := func(what, want string) {
		m.t.Helper()
		all := m.k.Ran(m.app)
		m.equal(what, all[seen:], want)
		seen = len(all)
	}
	m.settle(1, chart("one")...)
	ran("an install", "[schema migrate web seed]")
	m.has(false, m.path("batch/jobs/migrate"))
	m.settle(1, chart("one")...)
	ran("an agent's restart", "[]")
	m.settle(2, chart("two")...)
	ran("an upgrade", "[migrate web seed]")
	m.settle(3, chart("one")...)
	ran("a rollback", "[undo web]")
	m.settle(4, chart("two")...)
	ran("the upgrade again", "[migrate web seed]")
	m.withdraw(5, false)
	ran("a removal", "[wipe sweep]")
	m.has(false, m.path("batch/jobs/sweep"), m.path("batch/jobs/seed"), m.path("secrets/lodestar.life"))
	m.has(true, m.path("secrets/password"))
	m.withdraw(6, true)
	ran("a purge", "[]")
	m.has(false, m.path("secrets/password"), m.path("configmaps/lodestar.life"))
}

func aFailedHookStopsAnUpgradeButNoRevert(m *machine) {
	good := []string{workload("Deployment", "d", "one", ""), job("undo", kubetest.Broken, "helm.sh/hook: 'pre-rollback,pre-delete'", "")}
	m.settle(1, good...)
	for range 2 {
		m.fails("the pre-upgrade hook Job failing/migrate: it failed", 2, workload("Deployment", "d", "two", ""),
			job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade, helm.sh/hook-delete-policy: hook-failed", ""))
	}
	m.equal("the workload", m.argument("apps/deployments/web"), "[one]")
	m.settle(2, good...)
	m.equal("what ran", m.k.Ran(m.app), "[web migrate undo]")
}

func aRemovalWaitsForItsHook(m *machine) {
	const web, claim = "apps/deployments/web", "persistentvolumeclaims/data"
	chart := []string{
		workload("Deployment", "d", "one", ""), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")),
		hook("setup", "pre-install,pre-upgrade,pre-rollback", ""), job("backup", kubetest.Broken, "helm.sh/hook: pre-delete", ""),
	}
	m.settle(1, chart...)
	purge := m.removal(2, true).waits("the pre-delete hook Job backup/backup: it failed")
	purge.skip(deadline+time.Second).until("another try", func(plan.Plan) bool { return len(m.k.Ran(m.app)) == 4 })
	purge.waits("it failed")
	m.are(true, web, claim)
	m.settle(3, chart...)
	purge = m.removal(4, true).abandoning().waits("it failed") // that may have been for a required generation
	m.are(true, web, claim)
	purge.yielding().isCalledOff()
	m.removal(5, true).abandoning().ends()
	m.are(false, web, claim, "configmaps/lodestar.backup")
	m.equal("what ran", m.k.Ran(m.app), "[setup web backup backup backup]")
}

func aRemovalWaitsForItsHooksImage(m *machine) {
	m.settle(1, object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), hook("backup", "pre-delete", ""))
	m.stalls("out of reach", 2, object("v1", "Pod", "next", "spec: {containers: [{name: a, image: absent}]}")) // which has no such hook
	m.Retain(nil)
	m.removal(3, true).waits("ErrImagePull").skip(10 * deadline).waits("--abandon calls it off")
	m.are(true, "persistentvolumeclaims/data")
	other := m.other()
	other.Lay(m.app, other.release(configMap("any")))
	other.withdraw(3, true)
	m.are(false, "persistentvolumeclaims/data")
}

func aJobThatExpiresRunsOnce(m *machine) {
	named := job("once", "fine", "", "ttlSecondsAfterFinished: 0")
	jobs := []string{named, strings.Replace(named, "name: once", "generateName: once-", 1)}
	for range 2 {
		m.settle(1, jobs...)
		m.k.Await("their expiry", func() bool { return len(m.get("batch/jobs/").List("items")) == 0 })
	}
	m.equal("what ran", m.k.Ran(m.app), "[once once]")
	m.settle(2, named)
	m.equal("what ran after an upgrade", m.k.Ran(m.app), "[once once once]")
}

func aRepeatedVariableIsTheLastOne(m *machine) {
	m.settle(1, object("v1", "Pod", "web", "spec: {containers: [{name: a, image: web, imagePullPolicy: Never, env: [{name: A, value: a}, {name: A, value: b}]}]}"))
	container := m.get("pods/web").List("spec", "containers")[0]
	m.equal("the container", []any{container["env"], container["imagePullPolicy"]}, "[[map[name:A value:b]] IfNotPresent]")
}

func aDeleteHookPullsFromTheMachineThatRemovesTheApp(m *machine) {
	chart := []string{configMap("settings"), hook("backup", "pre-delete", "")}
	m.settle(1, chart...)
	m.Retain(nil)
	other := newMachine(m.t, m.k, m.kubeconfig)
	other.app = m.app
	other.Lay(m.app, other.release(chart...))
	other.withdraw(2, true)
	m.equal("what ran", m.k.Ran(m.app), "[backup]")
}
