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
		m.withdraw(3, true)
		knownbug.Shows(m.t, func() error {
			if m.alive(claim) {
				return errors.New("the claim outlives the purge")
			}
			return nil
		})
	}})
}

func TestKnownBugARollbackDoesNotRestoreAFieldThatALaterReleaseDropped(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"dropped": func(m *machine) {
		m.byHand("configmaps", "given", kube.Object{ownerLabel: m.app}, kube.Object{"data": kube.Object{"a": "theirs"}})
		m.settle(1, configMap("own"))
		m.settle(2, object("v1", "ConfigMap", "given", "data: {a: ours}"))
		m.settle(3, configMap("given"))
		m.settle(4, configMap("own"))
		m.are(true, "configmaps/given")
		knownbug.Shows(m.t, func() error {
			if m.get("configmaps/given").Text("data", "a") != "theirs" {
				return errors.New("the key is not back")
			}
			return nil
		})
	}})
}
