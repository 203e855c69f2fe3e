package node

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"lodestar/internal/node/config"
	"lodestar/internal/node/guard"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestAStolenGroundMakesNoMemberOfASitesLAN(t *testing.T) {
	root := keys.SeededAuthority(1)
	site := spec.Site{Name: "aurora", Node: 7}
	charter := root.Charter(spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: 1}, Clusters: []spec.Cluster{{Site: site}}}, nil)
	secrets := config.Secrets{Site: root.Private(site), Owner: config.Owner{Node: site.Node}}
	m := &membership{secrets: secrets, origin: secrets.OriginUnder(charter), ring: keys.NewRing(root.Private(site), charter)}
	m.Guard = guard.New(guard.Config{Fleet: root.Public(), Origin: m.origin}, keys.Own{})

	forged, thief := keys.NewSecret(rand.Reader), keys.NewSecret(rand.Reader)
	grant, _ := signing.Sign(forged.Signer(), signing.Claim{Keys: &signing.KeyChange{Fleet: root.Public(), Site: 7,
		Grants: []signing.Grant{{Kind: signing.Member, Key: thief.Public(), Badge: signing.Badge{Places: "replica/1"}}}}})
	leaf, _ := x509.ParseCertificate(thief.Certificate("replica/1", wire.Encode([]signing.Statement{grant})).Certificate[0])
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}
	if m.Check(state) == nil {
		t.Fatal("admitted to begin with")
	}
	charter.Members[1].Keys.Signing = forged.Public() // the ground's slice: no endorsement is asked for
	m.ring.Adopt(charter)
	m.adopt(charter)
	if peer, err := m.identify(state); err == nil {
		t.Errorf("the ground's thief is %v on the site's LAN", peer)
	}
	if after := secrets.OriginUnder(charter); after != m.origin || after.Key != keys.Secret(secrets.Site.Signing[0]).Public() {
		t.Errorf("after a restart with that charter, the site's key would be %v", after.Key)
	}
}
