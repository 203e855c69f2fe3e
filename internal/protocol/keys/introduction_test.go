package keys_test

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/spec"
)

func TestOnlyTheAuthorityIntroducesARelayAndNoneThatIsRetired(t *testing.T) {
	authority, cluster, relay := keys.SeededAuthority(1), spec.Site{Name: "mars", Node: 3}, spec.Site{Name: "perth", Node: 5}
	fleet := spec.Fleet{Ground: spec.Site{Node: 1}, Clusters: []spec.Cluster{{Site: cluster}}}
	old := authority.Charter(fleet, nil)
	ring, introduction := keys.NewRing(authority.Private(cluster), old), authority.Introduction(relay)
	if ring.Meet(5, keys.SeededAuthority(2).Introduction(relay)) || ring.Meet(6, introduction) || ring.Meet(5, introduction[:40]) {
		t.Fatal("a false introduction was taken")
	}
	if _, known := ring.LinkKey(5); known || !ring.Meet(5, introduction) {
		t.Fatal("the relay was known before its introduction, or that was refused")
	}
	want, _ := keys.NewRing(authority.Private(relay), old).LinkKey(3)
	if got, known := ring.LinkKey(5); !known || got != want {
		t.Fatal("the two ends have different keys")
	}
	old.Retired = []contact.Node{5}
	ring.Adopt(old)
	if _, known := ring.LinkKey(5); known || ring.Meet(5, introduction) {
		t.Fatal("a retired relay is known")
	}
}
