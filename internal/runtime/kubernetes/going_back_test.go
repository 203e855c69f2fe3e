package kubernetes

import (
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestWhatJobsAndAppsHaveWritten(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"own-key": aRevertLeavesAKeyThatTheAppFilled, "switched": aRevertTakesBackASelector, "pruned": aPrunedJobRunsOnItsReturn,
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
