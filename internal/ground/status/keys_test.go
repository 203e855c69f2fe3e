package status_test

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/signing"
)

func TestAPendingKeyOfARelayOrTheGroundRaisesAnAlert(t *testing.T) {
	t.Parallel()
	r := newRelayed(t)
	filing := &ledger.Filing{Revision: r.Fleet().Revision}
	for _, node := range []contact.Node{r.Fleet().Spec.Ground.Node, relayNode} {
		filing.Rolls = append(filing.Rolls, ledger.Roll{Node: node, Revision: 1, Fragile: true, Keys: []ledger.RollKey{{Grant: signing.Grant{Kind: signing.Member}}}})
	}
	r.Do(ledger.Command{Filing: filing})
	r.want("key-pending/ground", "key-pending/hub")
}
