package kubernetes

import (
	"testing"

	"lodestar/internal/runtime/kube/kubetest"
)

func TestARevertThatIsNotReadyPrunesAllTheSame(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"checked": func(m *machine) { aBlockedRevertPrunes(m, "") },
		"hooked":  func(m *machine) { aBlockedRevertPrunes(m, "helm.sh/hook: post-rollback") },
	})
}

func aBlockedRevertPrunes(m *machine, hook string) {
	added := []string{"networking.k8s.io/networkpolicies/deny", "apps/deployments/web"}
	good := []string{object("v1", "Pod", "web-0", "spec: {containers: [{name: web, image: web}]}"),
		configMap("after, annotations: {" + hook + "}"), configMap("last, annotations: {helm.sh/hook: pre-delete}")}
	m.settle(1, good...)
	m.other().stalls(kubetest.LastWords, 2, workload("Deployment", "d", kubetest.Broken, ""),
		object("networking.k8s.io/v1", "NetworkPolicy", "deny", "spec: {podSelector: {}}"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")))
	m.play("False", 0)

	revert := m.driven(2, good...).waits("it is not ready").skip(deadline).waits("it is not ready")
	m.are(true, added...) // a version on trial prunes nothing, however long it is unready
	revert.lastGood().waits("it is not ready").skip(deadline / 4).waits("it is not ready")
	m.are(true, added...)
	revert.skip(deadline / 4).waits("it is not ready")
	m.are(false, added...)
	m.are(true, "persistentvolumeclaims/data", "secrets/lodestar."+m.app, "pods/web-0")
}
