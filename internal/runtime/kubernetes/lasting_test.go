package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
	"lodestar/internal/runtime/kubernetes/plan"
)

func TestWhatAnEarlierVersionHasLeft(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"typos": noMistakeIsHiddenByAnEarlierObject, "seeded": aFinishedPodOutlastsAFailedUpgrade, "hooks-key": aHooksFilledKeyStays,
		"ended": aServerThatHasEndedIsMadeAgain, "on-delete": aRestartNamesWhatItLeaves, "by-name": aCustomHookTakesItsTurnByName,
		"late-hook": noHookStartsLate, "rolled": aRestartRollsAHookThatServes, "labelled": aJobThatNamesItselfIsUpgraded, "flag": aRevertClearsAHooksFlag,
	})
}

func noMistakeIsHiddenByAnEarlierObject(m *machine) {
	const typo = "backofLimit: 1"
	m.k.Send(http.MethodPost, "/apis/storage.k8s.io/v1/storageclasses", kube.Object{"metadata": kube.Object{"name": "fixed"}, "provisioner": "a.example/none"})
	claim := func(size string) string {
		return object("v1", "PersistentVolumeClaim", "data", strings.Replace(claimSpec(size), "growing", "fixed", 1))
	}
	m.settle(1, job("seed", "one", "", ""), hook("warm", "post-install,post-upgrade", ""), password("AAAA", "pre-install"), claim("1Gi"))
	m.k.Send(http.MethodPatch, m.path("persistentvolumeclaims/data")+"/status", kube.Object{"status": kube.Object{"phase": "Bound"}})
	for _, try := range [][2]string{
		{"backofLimit", job("seed", "one", "", typo)},
		{"backofLimit", job("warm", "one", "helm.sh/hook: post-upgrade", typo)},
		{"parallelism", job("warm", "one", "helm.sh/hook: post-upgrade", "parallelism: -1")},
		{"backofLimit", job("backup", "one", "helm.sh/hook: pre-delete", typo)},
		{"backofLimit", object("v1", "Secret", "password, annotations: {helm.sh/hook: post-upgrade}", typo)},
		{"must support resize", claim("2Gi")},
	} {
		m.fails(try[0], 2, hook("migrate", "pre-upgrade", ""), try[1])
		m.equal("what ran", m.k.Ran(m.app), "[seed warm]")
	}
}

func barePod(policy, more string) string {
	return object("v1", "Pod", "bare", "spec: {restartPolicy: "+policy+", "+more+"containers: [{name: bare, image: web}]}")
}

func aFinishedPodOutlastsAFailedUpgrade(m *machine) {
	const mount = "volumes: [{name: data, persistentVolumeClaim: {claimName: data}}], "
	m.settle(1, barePod("Never", mount))
	m.stalls(kubetest.LastWords, 2, strings.Replace(workload("Deployment", "d", kubetest.Broken, ""), "containers:", mount+"containers:", 1))
	m.are(true, "pods/bare")
}

func aHooksFilledKeyStays(m *machine) {
	keys := password(`""`, "'pre-install,pre-upgrade'")
	m.settle(1, keys)
	m.edit("secrets/password", kube.Object{"data": kube.Object{"a": "AAAA"}})
	m.fails("it failed", 2, keys, job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade", ""))
	m.settle(2, keys)
	m.equal("its data", m.get("secrets/password")["data"], "map[a:AAAA]")
}

func aServerThatHasEndedIsMadeAgain(m *machine) {
	running := m.driven(1, barePod("Always", "")).lastGood()
	running.ends()
	m.k.Send(http.MethodPatch, m.path("pods/bare")+"/status", kube.Object{"status": kube.Object{"phase": "Succeeded"}})
	running.waits("it has ended")
	m.settle(1, barePod("Always", ""))
	m.equal("what ran", m.k.Ran(m.app), "[bare bare]")
}

func aRestartNamesWhatItLeaves(m *machine) {
	set := workload("StatefulSet", "s", "one", "updateStrategy: {type: OnDelete}")
	m.settle(1, set)
	m.restart = 1
	m.equal("what it leaves", m.driven(1, set).lastGood().ends().Unrestarted, "StatefulSet on-delete/web")
}

func aCustomHookTakesItsTurnByName(m *machine) {
	sealed := func(name string) string {
		return object("order.example/v1", "Sealed", name+", annotations: {helm.sh/hook: pre-install}", "")
	}
	kind := object("apiextensions.k8s.io/v1", "CustomResourceDefinition", "sealeds.order.example", `spec: {group: order.example, scope: Namespaced,
  names: {kind: Sealed, plural: sealeds}, versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}`)
	install := m.driven(1, kind, sealed("c"), hook("b", "pre-install", ""), sealed("a"))
	var order string
	install.before = func(write kube.Write) {
		if name := write.Ref.Name; len(name) == 1 && !strings.Contains(order, name) {
			order += name
		}
	}
	install.until("the end", func(p plan.Plan) bool {
		install.skip(time.Second) // an operator has some seconds to begin on each custom hook
		return p.Verdict == nil && p.Untidy == nil
	})
	m.equal("their order", order, "abc")
}

func noHookStartsLate(m *machine) {
	m.settle(1, configMap("first"))
	for i, verb := range []kube.Verb{kube.Creating, kube.Merging} {
		generation, frozen := uint64(2*i+2), false
		late := m.driven(generation, hook("migrate", "pre-upgrade", ""))
		late.before = func(write kube.Write) {
			if write.Ref.Name == "migrate" && (write.Verb == verb || write.Verb == kube.Applying) && !frozen {
				frozen = true
				m.other().tries(generation+1, settings(fmt.Sprint("v: a", i)))
			}
		}
		late.until("its late write", func(plan.Plan) bool { return frozen })
		m.equal("whether a hook was started", late.started, "false")
	}
}

func aRestartRollsAHookThatServes(m *machine) {
	database := strings.Replace(workload("Deployment", "d", "one", ""), "{name: web}", "{name: web, annotations: {helm.sh/hook: pre-install}}", 1)
	m.settle(1, database)
	m.settle(2, database, configMap("next"))
	m.restart = 1
	m.settle(2, database, configMap("next"))
	m.settle(2, database, configMap("next"))
	m.equal("what ran", m.k.Ran(m.app), "[web web]")
}

func aJobThatNamesItselfIsUpgraded(m *machine) {
	migrate := strings.Replace(hook("migrate", "pre-install,pre-upgrade", ""), "template: {", "template: {metadata: {labels: {job-name: migrate}}, ", 1)
	m.settle(1, migrate)
	m.settle(2, migrate, configMap("next"))
}

func aRevertClearsAHooksFlag(m *machine) {
	flags := object("v1", "ConfigMap", "flags, annotations: {helm.sh/hook: 'pre-install,pre-upgrade'}", `data: {maintenance: ""}`)
	m.settle(1, flags)
	m.fails("it failed", 2, flags, job("migrate", kubetest.Broken, "helm.sh/hook: pre-upgrade", ""))
	m.edit("configmaps/flags", kube.Object{"data": kube.Object{"maintenance": "on"}})
	m.settle(2, flags)
	m.equal("its data", m.get("configmaps/flags")["data"], "map[maintenance:]")
}
