package kubernetes

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestSecretsInLastWords(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){
		"own": ownSecretsAreMasked, "removal": aRemovalsHookIsMasked, "unlisted": aSecretWithNoListIsMaskedWhole, "stuck": theStatusOfAStuckRemovalIsMasked,
	})
}

// sealLastWords makes part of what a broken container says a secret, and another part a plain variable.
func (m *machine) sealLastWords() {
	m.env, m.sealed = map[string]string{"KEY": "out of luck", "PLAIN": "panic"}, map[string][]byte{"KEY": []byte("sealed")}
}

func (m *machine) stored(want string) {
	m.t.Helper()
	if text := string(must(os.ReadFile(m.LogPath(m.app, false)))); strings.Contains(text, "out of luck") || !strings.Contains(text, want) {
		m.t.Errorf("the log's file has %q, and should have %q", text, want)
	}
}

func ownSecretsAreMasked(m *machine) {
	m.sealLastWords()
	m.fails("it failed", 1, job("migrate", kubetest.Broken, "helm.sh/hook: pre-install", ""))
	m.stored("panic: ***")
}

func settleWithBrokenRemoval(m *machine) {
	m.sealLastWords()
	m.settle(1, workload("Deployment", "d", "one", ""), job("undo", kubetest.Broken, "helm.sh/hook: post-delete", ""))
}

func aRemovalsHookIsMasked(m *machine) {
	settleWithBrokenRemoval(m)
	m.withdraw(2, false)
	m.stored("panic: ***")
	m.are(false, theWorkload, "batch/jobs/undo", "configmaps/lodestar.removal")
}

func theStatusOfAStuckRemovalIsMasked(m *machine) {
	m.sealLastWords()
	m.settle(1, job("backup", kubetest.Broken, "helm.sh/hook: pre-delete", ""))
	m.removal(2, false).waits("panic: ***")
}

func aSecretWithNoListIsMaskedWhole(m *machine) {
	settleWithBrokenRemoval(m)
	for _, secret := range m.get("secrets/").List("items") {
		m.k.Send(http.MethodPatch, m.path("secrets/"+secret.Text("metadata", "name")), kube.Object{"metadata": kube.Object{"annotations": kube.Object{sealedAnnotation: nil}}})
	}
	m.withdraw(2, false)
	m.stored("***: ***")
}
