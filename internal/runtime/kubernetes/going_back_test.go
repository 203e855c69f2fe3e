package kubernetes

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestWhatJobsAndAppsHaveWritten(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"own-key": aRevertLeavesAKeyThatTheAppFilled, "switched": aRevertTakesBackASelector, "pruned": aPrunedJobRunsOnItsReturn,
		"unscaled": whatAFailedUpgradeStoppedIsStarted, "refilled": anUndoneRemovalRunsTheJobWhoseWorkItDeleted, "mended": onlyAClaimThatWasUsedKeepsAPassword,
		"own-rights": aReleaseBringsItsOwnRights, "edited": aChangeByHandRunsNoInstallJobAgain, "unnoted": aKeyThatAJobWroteUnderThreeOutlivesARestart,
		"mounted": aJobWithKeptAndDeletedWorkIsNotGuessedAt,
	})
}

func aRevertLeavesAKeyThatTheAppFilled(m *machine) {
	keys := object("v1", "Secret", "keys", `data: {key: ""}`)
	m.settle(1, keys)
	m.edit("secrets/keys", kube.Object{"data": kube.Object{"key": "bWFkZQ=="}})
	m.fails("it failed", 2, keys, job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade", ""))
	m.settle(2, keys)
	m.equal("its data", m.get("secrets/keys")["data"], "map[key:bWFkZQ==]")
}

func aRevertTakesBackASelector(m *machine) {
	service := object("v1", "Service", "web", "spec: {selector: {side: blue}, ports: [{port: 80}]}")
	m.settle(1, service)
	upgrade := m.driven(2, service, hook("switch", "post-upgrade", ""))
	upgrade.before = func(write kube.Write) {
		if write.Ref.Name == "switch" {
			m.edit("services/web", kube.Object{"spec": kube.Object{"selector": kube.Object{"side": "green"}}})
		}
	}
	upgrade.ends()
	m.settle(2, service)
	m.equal("its selector", m.get("services/web").Get("spec", "selector"), "map[side:blue]")
}

func aPrunedJobRunsOnItsReturn(m *machine) {
	keygen := job("keygen", "one", "", "ttlSecondsAfterFinished: 3600")
	m.settle(1, keygen)
	m.prunes(m.path("batch/jobs/keygen"), 2, configMap("other"))
	m.settle(3, keygen)
	m.equal("what ran", m.k.Ran(m.app), "[keygen keygen]")
}

func whatAFailedUpgradeStoppedIsStarted(m *machine) {
	good, migrate := workload("Deployment", "d", "one", ""), job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade", "")
	after := func(generation uint64, scaled int, next ...string) any {
		m.fails("it failed", generation, good, migrate)
		m.scale(theWorkload, scaled)
		m.settle(generation, next...)
		return m.get(theWorkload).Get("spec", "replicas")
	}
	m.settle(1, good)
	m.equal("the replicas after a revert", after(2, 0, good), "1")
	m.equal("those that an autoscaler added meanwhile", after(3, 2, good), "2")
	m.equal("those after a deploy in place of the revert", after(4, 0, good, configMap("next")), "2")
	m.scale(theWorkload, 0)
	m.equal("those of one that was stopped before", after(5, 0, good, configMap("next")), "0")
}

func anUndoneRemovalRunsTheJobWhoseWorkItDeleted(m *machine) {
	chart := []string{
		object("v1", "Secret", "keys", `data: {key: ""}`), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), object("v1", "ServiceAccount", "keygen", ""),
		strings.Replace(hook("keygen", "post-install", ""), "restartPolicy:", "serviceAccountName: keygen, restartPolicy:", 1), hook("seed", "post-install", ""),
	}
	m.settle(1, chart...)
	m.edit("secrets/keys", kube.Object{"data": kube.Object{"key": "bWFkZQ=="}})
	m.settle(1, chart...)
	m.withdraw(2, false)
	m.rollback = 3
	m.settle(3, chart...)
	m.equal("what ran", m.k.Ran(m.app), "[keygen seed keygen]")
}

func aJobWithKeptAndDeletedWorkIsNotGuessedAt(m *machine) {
	const pod = "serviceAccountName: keygen, volumes: [{name: data, persistentVolumeClaim: {claimName: data}}], restartPolicy:"
	chart := func(annotation string) []string {
		return []string{
			object("v1", "Secret", "keys", `data: {key: ""}`), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), object("v1", "ServiceAccount", "keygen", ""),
			strings.Replace(hook("keygen", "post-install", annotation), "restartPolicy:", pod, 1),
		}
	}
	fillAndRemove := func(generation uint64, manifests []string) {
		m.edit("secrets/keys", kube.Object{"data": kube.Object{"key": "bWFkZQ=="}})
		m.settle(generation, manifests...)
		m.withdraw(generation+1, false)
	}
	unsaid, never, again := chart(""), chart("lodestar/run-again: 'false'"), chart("lodestar/run-again: 'true'")
	m.settle(1, unsaid...)
	fillAndRemove(1, unsaid)
	m.rollback = 3
	m.driven(3, unsaid...).until("the refusal", func(p plan.Plan) bool {
		refused := strings.Contains(fmt.Sprint(p.Verdict), "Job mounted/keygen may have written values")
		if !refused && p.Verdict == nil {
			m.t.Fatal("the rollback went through")
		}
		return refused
	})
	m.are(false, "secrets/keys")
	m.withdraw(3, false)
	m.settle(4, never...)
	m.equal("what ran in a deploy that leaves it out", m.k.Ran(m.app), "[keygen]")
	m.settle(5, again...)
	fillAndRemove(5, again)
	m.rollback = 7
	m.settle(7, again...)
	m.equal("what ran in a rollback that may repeat it", m.k.Ran(m.app), "[keygen keygen]")
}

func onlyAClaimThatWasUsedKeepsAPassword(m *machine) {
	const mount = "volumes: [{name: data, persistentVolumeClaim: {claimName: data}}], "
	for i, try := range []struct{ given, volumes, want string }{{"AAAA", "", "AAAA"}, {"BBBB", mount, "BBBB"}, {"CCCC", "", "BBBB"}, {"DDDD", "", "BBBB"}} {
		seed := strings.Replace(job("seed", kubetest.Broken, "helm.sh/hook: post-install", ""), "restartPolicy:", try.volumes+"restartPolicy:", 1)
		m.fails("it failed", uint64(i+1), password(try.given, "pre-install"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), seed)
		m.withdraw(uint64(i+1), false)
		m.equal("the password after a try with "+try.given, m.get("secrets/password").Get("data", "a"), try.want)
	}
}

func aReleaseBringsItsOwnRights(m *machine) {
	release := func(account, resource string) []string {
		return []string{
			object(rbac+"/v1", "Role", "more", "rules: [{apiGroups: ['*'], resources: [services, "+resource+"], verbs: ['*']}]"), object("v1", "ServiceAccount", "own", ""),
			object(rbac+"/v1", "RoleBinding", "more", "roleRef: {apiGroup: "+rbac+", kind: Role, name: more}, subjects: [{kind: ServiceAccount, name: "+account+"}]"),
			workload("Deployment", "d", "one", ""), object("v1", "Service", "web", "spec: {ports: [{port: 80}]}"),
		}
	}
	narrow := m.limited("narrow", "get,list *", "* configmaps,serviceaccounts,roles,rolebindings")
	narrow.fails("forbidden", 1, release("own", "deployments")...)
	narrow.fails("forbidden", 1, release("narrow", "pods")...)
	m.are(false, "serviceaccounts/own")
	narrow.settle(2, release("narrow", "deployments")...)
}

func aChangeByHandRunsNoInstallJobAgain(m *machine) {
	chart := []string{settings("level: info"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")), hook("seed", "post-install", "")}
	m.settle(1, chart...)
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"level": "debug", "more": "a"}})
	m.settle(1, chart...)
	m.withdraw(2, false)
	m.rollback = 3
	m.settle(3, chart...)
	m.equal("what ran", m.k.Ran(m.app), "[seed]")
}

func aKeyThatAJobWroteUnderThreeOutlivesARestart(m *machine) {
	chart := []string{object("v1", "Secret", "keys", `data: {key: bm9uZQ==}`), settings("level: info"), hook("keygen", "post-install", "")}
	m.driven(1, chart...).ends()
	m.edit("secrets/keys", kube.Object{"data": kube.Object{"key": "bWFkZQ=="}})
	ofThree := m.inventory()
	delete(ofThree, "unnotedUntil")
	m.edit("configmaps/lodestar."+m.app, kube.Object{"data": kube.Object{inventoryKey: string(must(json.Marshal(ofThree)))}})
	time.Sleep(time.Second) // the server's times are in whole seconds
	m.edit("configmaps/web", kube.Object{"data": kube.Object{"level": "debug"}})
	for m.restart = 1; m.restart <= 2; m.restart++ {
		m.settle(1, chart...)
		m.equal("the Job's key", m.get("secrets/keys")["data"], "map[key:bWFkZQ==]")
		m.equal("what was changed by hand later", m.get("configmaps/web")["data"], "map[level:info]")
	}
}
