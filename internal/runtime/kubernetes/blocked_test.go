package kubernetes

import (
	"context"
	"io"
	"testing"
	"time"

	"lodestar/internal/cluster/agent"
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
	m.settle(1, object("v1", "Pod", "web-0", "spec: {containers: [{name: web, image: web}]}"),
		configMap("after, annotations: {"+hook+"}"), configMap("last, annotations: {helm.sh/hook: pre-delete}"))
	m.other().stalls(kubetest.LastWords, 2, workload("Deployment", "d", kubetest.Broken, ""),
		object("networking.k8s.io/v1", "NetworkPolicy", "deny", "spec: {podSelector: {}}"), object("v1", "PersistentVolumeClaim", "data", claimSpec("1Gi")))
	m.play("False", 0)

	ctx, cancel := context.WithTimeout(m.t.Context(), 3*time.Minute)
	defer cancel()
	in, looks := m.driven(2, io.Discard), 0
	// Each look at the unready pod asks this first. It moves the instance's clock.
	in.confirmed = func() bool {
		switch looks++; looks {
		case 1: // a version on trial, however long
			in.clearAt = time.Now()
			return false
		case 2:
			in.clearAt = time.Time{}
		case 3:
			m.are(true, added...)
			in.clearAt = time.Now()
		default:
			cancel()
		}
		return true
	}
	_ = in.run(ctx)
	m.emit(agent.Event{ID: in.ID, Exited: true})
	m.Exit(in.ID)
	m.are(false, added...)
	m.are(true, "persistentvolumeclaims/data", "secrets/lodestar."+m.app, "pods/web-0")
}
