package kubernetes

import (
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
	"lodestar/internal/runtime/kube/kubetest"
)

func TestAClaimWithoutItsSetsLabels(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"selector": outlivesAFailedChangeOfSelector, "restored": outlivesAFailedInstallAndAPurge})
}

const firstClaim = "persistentvolumeclaims/data-web-0"

// losesNoClaim runs a broken set that would take its claim along, and undoes that.
func (m *machine) losesNoClaim(generation uint64, undo func()) {
	uid := m.uid(firstClaim)
	m.stalls(kubetest.LastWords, generation, workload("StatefulSet", "other", kubetest.Broken,
		"persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}, volumeClaimTemplates: [{metadata: {name: data}, "+claimSpec("1Gi")+"}]"))
	m.k.Await("the set to own it", func() bool { return kube.Owns(m.get("apps/statefulsets/web"), m.get(firstClaim)) })
	undo()
	m.equal("the claim, whether it stays, and its owners", []any{m.uid(firstClaim), m.alive(firstClaim), m.get(firstClaim).Get("metadata", "ownerReferences")}, "["+uid+" true <nil>]")
}

func outlivesAFailedChangeOfSelector(m *machine) {
	m.settle(1, storing(1))
	m.losesNoClaim(2, func() { m.settle(2, storing(1)) })
}

func outlivesAFailedInstallAndAPurge(m *machine) {
	for _, name := range []string{"data-web-0", "data-web-7"} {
		m.byHand("persistentvolumeclaims", name, nil, claimFields())
	}
	m.losesNoClaim(1, func() { m.withdraw(1, false) })
	m.equal("whether a purge names it", strings.Contains(m.withdraw(2, true), "data-web-0"), "true")
	m.are(true, firstClaim, "persistentvolumeclaims/data-web-7")
}
