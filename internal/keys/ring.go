package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"fmt"
	"sync/atomic"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
)

// Ring is a site's secrets and what it knows of the others' public keys. It
// implements message.Trust. Adopt is called from the node's loop, and the
// other methods from anywhere.
type Ring struct {
	private  Private
	exchange *ecdh.PrivateKey
	known    atomic.Pointer[directory]
}

// directory is what one charter says.
type directory struct {
	ground  message.Member
	members map[contact.Node]message.PublicKeys
	signer  ed25519.PrivateKey
}

// NewRing starts from the charter that the site was installed with.
func NewRing(private Private, charter message.Charter) *Ring {
	ring := &Ring{private: private, exchange: exchangeKey(private.Exchange)}
	ring.Adopt(charter)
	return ring
}

// Adopt takes up the keys in a verified charter.
func (r *Ring) Adopt(charter message.Charter) {
	next := &directory{ground: charter.Ground(), members: make(map[contact.Node]message.PublicKeys, len(charter.Members))}
	for _, member := range charter.Members {
		next.members[member.Node] = member.Keys
	}
	version := min(int(next.members[r.private.Node].Version), len(r.private.Signing)-1)
	next.signer = ed25519.NewKeyFromSeed(r.private.Signing[version][:])
	r.known.Store(next)
}

// Holds reports whether this site has the secret of one of its public keys.
func (r *Ring) Holds(public message.PublicKeys) bool {
	return int(public.Version) < len(r.private.Signing) && signingPublic(r.private.Signing[public.Version]) == public.Signing
}

// Sign signs with the key that the adopted charter names.
func (r *Ring) Sign(data []byte) []byte { return ed25519.Sign(r.known.Load().signer, data) }

// Verify reports whether a site signed data with its present key.
func (r *Ring) Verify(from contact.Node, data, signature []byte) bool {
	public, ok := r.known.Load().members[from]
	return ok && ed25519.Verify(public.Signing[:], data, signature)
}

// VerifyCharter reports whether the ground signed data, which holds charter,
// with the key known here or with a later one that the authority has endorsed.
func (r *Ring) VerifyCharter(charter message.Charter, data, signature []byte) bool {
	known, named := r.known.Load().ground, charter.Ground()
	if named.Keys.Version < known.Keys.Version || !ed25519.Verify(r.private.Authority[:], endorsed(named), named.Keys.Endorsement) {
		return false
	}
	return ed25519.Verify(named.Keys.Signing[:], data, signature) || ed25519.Verify(known.Keys.Signing[:], data, signature)
}

// LinkKey is the secret that this site shares with one other, the same at both
// ends. It costs some tens of microseconds, so keep it.
func (r *Ring) LinkKey(peer contact.Node) (key [32]byte, ok bool) {
	public, err := r.exchangePublic(peer)
	if err != nil {
		return key, false
	}
	shared, err := r.exchange.ECDH(public)
	if err != nil {
		return key, false
	}
	return expand(shared, "link", min(peer, r.private.Node), max(peer, r.private.Node)), true
}

// Seal encrypts a secret so that only one site can read it, and only under the
// same label. Its output is random, so it is no part of a replicated command's effect.
func (r *Ring) Seal(to contact.Node, label string, secret []byte) ([]byte, error) {
	public, err := r.exchangePublic(to)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(must(hpke.NewDHKEMPublicKey(public)), hpke.HKDFSHA256(), hpke.AES256GCM(), sealInfo(label), secret)
}

// Unseal reads what Seal made for this site.
func (r *Ring) Unseal(label string, sealed []byte) ([]byte, error) {
	secret, err := hpke.Open(must(hpke.NewDHKEMPrivateKey(r.exchange)), hpke.HKDFSHA256(), hpke.AES256GCM(), sealInfo(label), sealed)
	if err != nil {
		return nil, fmt.Errorf("the secret %q is damaged or was sealed to another site: %w", label, err)
	}
	return secret, nil
}

func sealInfo(label string) []byte { return []byte("lodestar secret 1 " + label) }

func (r *Ring) exchangePublic(node contact.Node) (*ecdh.PublicKey, error) {
	public, ok := r.known.Load().members[node]
	if !ok {
		return nil, fmt.Errorf("node %d is not in the charter", node)
	}
	return ecdh.X25519().NewPublicKey(public.Exchange[:])
}
