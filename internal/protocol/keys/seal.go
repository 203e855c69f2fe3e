package keys

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

// Seal encrypts a secret so that only one site can read it, and only under the
// same label. Its output is random, so it is no part of a replicated command's effect.
func (r *Ring) Seal(to contact.Node, label string, secret []byte) ([]byte, error) {
	known := r.known.Load()
	if AwaitsTicket(known.members[to]) {
		return nil, fmt.Errorf("%s has no key to seal it to; make its ticket first", known.members[to].Name)
	}
	key, err := known.keyOf(to)
	if err != nil {
		return nil, err
	}
	return seal(key.Key, sealInfo(label), secret)
}

// LeavesOrigin reports whether a site has been asked to rotate its first key, and is yet to be drawn the next.
func (r *Ring) LeavesOrigin(site contact.Node) bool {
	known := r.known.Load()
	h := known.sites[site]
	if h == nil || !known.members[site].TakesKeys() {
		return false
	}
	key, _ := h.inUse()
	return key.Version == 0 && h.roll().Rotation > 0
}

func seal(to signing.Key, info, secret []byte) ([]byte, error) {
	public, err := encryptionPublic(to)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(must(hpke.NewDHKEMPublicKey(public)), hpke.HKDFSHA256(), hpke.AES256GCM(), info, secret)
}

func unseal(key *ecdh.PrivateKey, info, sealed []byte) ([]byte, error) {
	return hpke.Open(must(hpke.NewDHKEMPrivateKey(key)), hpke.HKDFSHA256(), hpke.AES256GCM(), info, sealed)
}

// Unseal reads what Seal made for this site, to any key that it has had.
func (r *Ring) Unseal(label string, sealed []byte) ([]byte, error) {
	held := r.known.Load().held
	for _, key := range held.all {
		if secret, err := unseal(encryptionKey(key.secret), sealInfo(label), sealed); err == nil {
			return secret, nil
		}
	}
	secret, err := unseal(held.exchange, sealInfo(label), sealed) // as secrets were sealed at the first level
	if err != nil && held.partial {
		return nil, spec.ErrKeyAwaited
	} else if err != nil {
		return nil, fmt.Errorf("the secret %q is damaged, or was sealed to a key that is not in this node's keys file: %w", label, err)
	}
	return secret, nil
}

func sealInfo(label string) []byte { return []byte("lodestar secret 1 " + label) }
