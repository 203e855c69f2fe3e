package keys_test

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
)

// sealed has one secret for each key that the ground has sealed to.
type sealed [][]byte

func (s sealed) openAt(n *node) bool {
	return !slices.ContainsFunc(s, func(box []byte) bool {
		_, err := n.Unseal("secret", box)
		return err != nil
	})
}

func TestTheRootBringsTheGroundsKeysToNewComputers(t *testing.T) {
	w := newWorld(1, false)
	byRoot := func(change signing.KeyChange) {
		w.file(w.authority.State(signing.Claim{Keys: &change}))
		w.work()
	}
	var webhooks sealed
	for range 2 {
		byRoot(w.roll(groundNode).Rotate())
		webhooks = append(webhooks, must(leader(w.replicas).Seal(groundNode, "secret", nil)))
		byRoot(must(w.roll(groundNode).RevokeSuperseded()))
		webhooks = append(webhooks, must(leader(w.replicas).Seal(groundNode, "secret", nil)))
	}
	var fresh []signing.Key
	for i, lost := range w.replicas {
		w.replicas[i] = w.boot(disk{lost.private, keys.NewOwn(w.source, fmt.Sprint("new ", i)), w.installed})
		fresh = append(fresh, w.replicas[i].holder())
	}
	w.file()
	w.work()
	if webhooks[3:].openAt(w.replicas[0]) {
		t.Fatal("a copy of what init wrote opens the latest, with no approval")
	}
	handed, _ := w.authority.HandBack(w.roll(groundNode), fresh)
	w.file(w.authority.State(signing.Claim{SiteKey: &handed}))
	byRoot(must(w.roll(groundNode).Approve(fresh...)))
	for _, replica := range w.replicas {
		if !webhooks.openAt(w.boot(replica.disk)) {
			t.Errorf("%s cannot open them all", replica.own.Name)
		}
	}
}

func TestANodeThatJoinsAgainOpensWhatWasSealedWhileItWasDark(t *testing.T) {
	for _, ticketed := range []bool{false, true} {
		w := newWorld(2, ticketed)
		old := w.members[0]
		w.down(old)
		secrets := sealed{must(leader(w.replicas).Seal(siteNode, "secret", nil))}
		w.state(w.roll(siteNode).Rotate())
		w.work()
		secrets = append(secrets, must(leader(w.replicas).Seal(siteNode, "secret", nil)))
		inTheTicket := w.ledger.charter
		w.newTicket()
		w.work()
		private, own := w.tickets[len(w.tickets)-1].Join(w.source, signing.Member, "again", "")
		again := w.boot(disk{private.Inheriting(old.private, old.own, inTheTicket, old.charter), own, inTheTicket})
		if !secrets.openAt(again) {
			t.Errorf("ticketed %v: it has lost a key", ticketed)
		}
		w.members = nil
		w.join(w.tickets[len(w.tickets)-1])
		confer([]*node{again, w.members[0]})
		if !secrets.openAt(w.members[0]) {
			t.Errorf("ticketed %v: it does not hand them to its ticket", ticketed)
		}
	}
}

func TestNoTicketIsNeededForAKeyThatNobodyHolds(t *testing.T) {
	w := newWorld(3, true)
	w.down(w.members[0])
	outlasts := func() bool { return w.roll(siteNode).OutlastsAWipe(w.roll(groundNode)) }
	w.newTicket()
	w.state(must(w.roll(siteNode).Revoke(w.tickets[0].Granting.Public())))
	w.work()
	if outlasts() {
		t.Error("only its members hold its first key, and no ticket is asked for")
	}
	w.state(must(w.roll(siteNode).Revoke(w.members[0].holder())))
	w.work()
	if !outlasts() {
		t.Error("a ticket is asked for, though no member could hand it anything")
	}
}
