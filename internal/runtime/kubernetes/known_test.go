package kubernetes

import (
	"errors"
	"net/http"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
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
