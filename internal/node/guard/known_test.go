package guard_test

import (
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugAControllerWithAnOldPackageReturnsAmongNewerOnes(t *testing.T) {
	h := newHistory(t, 1)
	h.sign(h.roll().Revoke(origin.Key))
	h.confer()
	wiped := must(root.Issuer(spec.Site{Node: site}).Issue(lan.Replica(1)).MutualTLS())
	knownbug.ShowsIf(t, shake(t, wiped, h.computers[0].tls()) != nil, "it can show no key, and is refused")
}
