package ground

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestAWideGroundSealsNothingToAKeyOnceItsRevocationIsSaved(t *testing.T) {
	fleet, root := lt.Fleet(), keys.SeededAuthority(1)
	for i := range 200 { // so that a charter is adopted off the loop
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: fmt.Sprint("shop-", i), Node: contact.Node(1000 + i)}, Machines: 1, Quota: 1})
	}
	s, site := newTrioOf(t, 3, level.Top, fleet), fleet.Clusters[0].Site
	g, rules := s.leader().ground, signing.Read(root.Public(), nil)
	ticket, err := keys.NewTicket(rand.NewChaCha8([32]byte{}), rules, root.Signer(), site.Node, signing.Ticket, "spare")
	if err != nil {
		t.Fatal(err)
	}
	stolen := keys.NewRing(root.Private(site), g.config.Node.Charter())
	revocation := root.State(signing.Claim{Keys: &signing.KeyChange{Fleet: root.Public(), Site: site.Node, Revoke: []signing.Key{stolen.SigningKey(site.Node)}}})

	var sealed []byte
	err = fmt.Errorf("no answer")
	g.ChangeKeys(lt.Admin, api.KeyChange{Statement: wire.Encode(ticket.Chain[0]), Further: [][]byte{wire.Encode(revocation)}}, func(_ api.Amendment, refusal error) {
		err = refusal
		sealed, _ = sealer(g)(site.Node, "secret", []byte("new")) // a refusal seals nothing
	})
	s.Run(time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	if plain, err := stolen.Unseal("secret", sealed); err == nil {
		t.Errorf("the stolen key opens %q", plain)
	}
}
