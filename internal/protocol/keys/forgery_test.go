package keys_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

type plainHello struct {
	Statements []signing.Statement `cbor:"1,keyasint"`
}

// copies needs no key: it adds bytes after the signature, which nothing signs or checks.
func copies(s signing.Statement, n int) (all []signing.Statement) {
	for i := range n {
		sig := must(sshsig.ParseSignature(s.Signature))
		sig.Signature.Rest = binary.BigEndian.AppendUint32(nil, uint32(i))
		all = append(all, signing.Statement{Claim: s.Claim, Signature: sig.Marshal()})
	}
	return all
}

func overheard(hello []byte, pick func(signing.Claim) bool) signing.Statement {
	for _, s := range must(wire.Decode[plainHello](hello)).Statements {
		if pick(must(wire.Decode[signing.Claim](s.Claim))) {
			return s
		}
	}
	panic("none")
}

func TestCopiesOfAStatementAreNoNews(t *testing.T) {
	t.Parallel()
	w := newWorld(1, false)
	w.state(w.roll(siteNode).Rotate())
	w.work()
	w.up(w.members)
	ground := leader(w.replicas)
	before := len(wire.Encode(w.ledger.charter))
	s := overheard(ground.Hello(siteNode), func(c signing.Claim) bool { return c.Grant != nil })
	ground.Hear(siteNode, wire.Encode(plainHello{copies(s, 500)}))
	s = overheard(ground.Hello(siteNode), func(c signing.Claim) bool { return c.Keys != nil && c.Keys.Site == groundNode })
	for batch := range slices.Chunk(copies(s, 1100), 550) {
		ground.Hear(siteNode, wire.Encode(plainHello{batch}))
	}
	w.work()
	if after := len(wire.Encode(w.ledger.charter)); after > before {
		t.Errorf("someone with no key grew the charter from %d to %d bytes", before, after)
	}
	for i, r := range w.replicas {
		if !w.roll(groundNode).IsMember(r.holder()) {
			t.Errorf("replica %d is no longer a member", i)
		}
	}
}

func TestCopiesOfARevocationCutNoSiteOff(t *testing.T) {
	t.Parallel()
	h := &history{world: newWorld(1, false)}
	h.meet()
	h.revoke(siteNode, h.members[1].holder())
	h.work()
	ground := leader(h.replicas)
	s := overheard(ground.Hello(siteNode), func(c signing.Claim) bool { return c.Keys != nil && len(c.Keys.Members) > 0 })
	for batch := range slices.Chunk(copies(s, 1000), 500) {
		ground.Hear(siteNode, wire.Encode(plainHello{batch}))
	}
	h.work()
	if size := len(ground.Hello(siteNode)); size > 255*1400 {
		t.Errorf("the ground's hello is %d bytes, which cutHello never sends", size)
	}
}

func TestASignerAloneIsNotTheGround(t *testing.T) {
	t.Parallel()
	w := newWorld(1, false)
	own := keys.NewOwn(w.source, "thief")
	change := w.roll(groundNode).Change()
	change.Grants = []signing.Grant{{Kind: signing.Member, Key: own.Keys[0].Public(), Name: "replica/3"}}
	grant := must(signing.Sign(w.signer, signing.Claim{Keys: &change}))
	leader(w.replicas).Hear(siteNode, wire.Encode(plainHello{[]signing.Statement{grant}})) // in the clear, no token
	w.work()
	own.Statements = []signing.Statement{grant}
	thief := w.boot(disk{keys.Private{Node: groundNode, Signing: [][32]byte{{9}}, Exchange: [32]byte{9}, Authority: w.authority.Public()}, own, w.installed})
	thief.Hear(siteNode, leader(w.replicas).Hello(siteNode))
	w.up(w.members)
	forged := w.ledger.charter
	forged.Version = 1 << 62
	data := wire.Encode(forged)
	if heard(thief, w.members[0]) {
		t.Errorf("a signer's key alone speaks as the ground; a charter of its own passes: %v", w.members[0].VerifyCharter(forged, data, thief.Sign(data)))
	}
}

func TestASignerCannotRevokeTheGround(t *testing.T) {
	t.Parallel()
	w := newWorld(1, false)
	roll := w.roll(groundNode)
	change := roll.Change()
	change.Revoke = []signing.Key{roll.Key}
	leader(w.replicas).Hear(siteNode, wire.Encode(plainHello{[]signing.Statement{must(signing.Sign(w.signer, signing.Claim{Keys: &change}))}}))
	w.work()
	if !leader(w.replicas).HasKey() {
		t.Errorf("the ground has lost its key; recipients in the ledger: %d", len(w.roll(groundNode).Recipients()))
	}
}

func TestATwinOfAnECDSASignatureCountsOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(1, false)
	w.signer = must(ssh.NewSignerFromKey(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	w.file(w.authority.State(signing.Claim{Grant: &signing.Signer{Name: "curve", Key: w.signer.PublicKey().Marshal()}}))
	rotation, before := w.roll(siteNode).Rotate(), len(w.ledger.rolls[1])
	for range 10 {
		w.state(rotation) // each is signed with another nonce
	}
	if added := len(w.ledger.rolls[1]) - before; added != 1 {
		t.Errorf("one claim is kept %d times", added)
	}
}
