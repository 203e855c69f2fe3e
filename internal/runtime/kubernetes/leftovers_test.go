package kubernetes

import (
	"net/http"
	"strings"
	"testing"

	"lodestar/internal/runtime/kube"
)

// It has a cluster to itself, since a purge looks at every namespace.
func TestAPurgeNamesTheClaimsThatMayBeLeft(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"left": func(m *machine) {
		const claims = "persistentvolumeclaims"
		m.byHand(claims, "plain", nil, claimFields())
		m.byHand(claims, "data-theirs-0", kube.Object{ownerLabel: "another"}, claimFields())
		m.byHand(claims, "data-used-0", nil, claimFields())
		m.byHand("pods", "theirs", nil, kube.Object{"spec": kube.Object{
			"containers": []any{kube.Object{"name": "a", "image": "a"}},
			"volumes":    []any{kube.Object{"name": "a", "persistentVolumeClaim": kube.Object{"claimName": "data-used-0"}}},
		}})
		m.settle(1, storing(1))
		m.equal("a whole purge", m.withdraw(2, true), "")

		m.byHand(claims, "data-gone-0", nil, claimFields())
		m.settle(3, object("v1", "PersistentVolumeClaim", "kept, annotations: {helm.sh/resource-policy: keep}", claimSpec("1Gi")))
		m.equal("a removal", m.withdraw(4, false), "")
		const want = mayBeLeft + "left/data-gone-0, left/kept"
		m.equal("a purge that leaves some", m.withdraw(5, true), want)
		m.equal("one that sees only its namespace", m.limited("near", "* configmaps,persistentvolumeclaims,pods").withdraw(6, true), want)
		m.equal("whether one that sees none says so", strings.HasPrefix(m.limited("blind", "* configmaps").withdraw(7, true), "cannot tell"), "true")
		m.are(true, claims+"/data-gone-0", claims+"/kept")
	}})
}

func TestAPurgeNamesAndSparesAClaimThatNoInventoryLists(t *testing.T) {
	inNamespaces(t, map[string]func(*machine){"unlisted": func(m *machine) {
		m.settle(1, storing(1))
		m.withdraw(2, false)
		// 1.0 gave the claim no label, and left no inventory.
		m.edit(firstClaim, kube.Object{"metadata": kube.Object{"labels": kube.Object{ownerLabel: nil}}})
		m.k.Send(http.MethodDelete, m.path("configmaps/lodestar.unlisted"), kube.Object{})
		m.equal("what the purge says", m.withdraw(3, true), mayBeLeft+"unlisted/data-web-0")
		m.are(true, firstClaim)
	}})
}
