package keys_test

import (
	"slices"
	"testing"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/signing"
)

func TestAStolenGroundIsHandedNoKeyThatOpensSecrets(t *testing.T) {
	t.Parallel()
	w := newWorld(1, false)
	sealed, member := must(w.replicas[0].Seal(siteNode, "secret", []byte("value"))), w.members[0]
	w.state(w.roll(siteNode).Rotate())
	w.work()
	w.up(w.members)

	// It names a key of its own as the site's derived one, grants a member with that, and draws a key that it knows.
	other := newWorld(2, false)
	other.members[0].private.Authority = w.authority.Public()
	charter := w.ledger.charter
	charter.Members = append(charter.Members[:1:1], other.installed.Members[1])
	thief := w.boot(disk{other.members[0].private, other.members[0].own, charter})
	member.adopt(charter)
	confer([]*node{member, thief})
	if !member.Roll().IsMember(thief.holder()) {
		t.Fatal("the thief's member was not granted, so this shows nothing")
	}
	if _, err := thief.Unseal("secret", sealed); err == nil {
		t.Error("the thief opens a secret")
	}
}

func TestASignerCannotGrantInAnotherFleet(t *testing.T) {
	t.Parallel()
	w := newWorld(1, true)
	change := w.roll(siteNode).Rotate()
	change.Fleet = signing.Key{1}
	w.state(change)
	if w.roll(siteNode).Rotation != 0 {
		t.Error("a statement for another fleet was taken")
	}
}

func TestANodeInstalledAgainFromBeforeTheRaiseIsHeardAndCanBeApproved(t *testing.T) {
	t.Parallel()
	h := &history{world: newWorld(1, false)}
	h.meet()
	h.revoke(siteNode, h.members[1].holder())
	again := disk{h.members[0].private, keys.NewOwn(h.source, "again"), h.installed}
	again.charter.Members = slices.Clone(again.charter.Members)
	again.charter.Members[1].Level = level.Previous
	h.members = []*node{h.boot(again)}
	if fault := h.checkContact(); fault != "" {
		t.Error(fault, h.describe())
	}
}
