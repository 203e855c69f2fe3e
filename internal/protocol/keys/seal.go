package keys

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"

	"lodestar/internal/dtn/contact"
)

// Seal encrypts a secret so that only one site can read it, and only under the
// same label. Its output is random, so it is no part of a replicated command's effect.
func (r *Ring) Seal(to contact.Node, label string, secret []byte) ([]byte, error) {
	if AwaitsTicket(r.known.Load().members[to]) {
		return nil, fmt.Errorf("%s has no key to seal it to; make its ticket first", r.known.Load().members[to].Name)
	}
	public, err := r.known.Load().encryptionPublic(to)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(must(hpke.NewDHKEMPublicKey(public)), hpke.HKDFSHA256(), hpke.AES256GCM(), sealInfo(label), secret)
}

// Unseal reads what Seal made for this site.
func (r *Ring) Unseal(label string, sealed []byte) ([]byte, error) {
	return r.private.Unseal(label, sealed)
}

// Unseal reads what Ring.Seal made for this site, to any key that it has had.
func (p Private) Unseal(label string, sealed []byte) ([]byte, error) {
	open := func(key *ecdh.PrivateKey) ([]byte, error) {
		return hpke.Open(must(hpke.NewDHKEMPrivateKey(key)), hpke.HKDFSHA256(), hpke.AES256GCM(), sealInfo(label), sealed)
	}
	for _, seed := range slices.Backward(p.Signing) {
		if secret, err := open(encryptionKey(seed)); err == nil {
			return secret, nil
		}
	}
	secret, err := open(exchangeKey(p.Exchange)) // as secrets were sealed at the first level
	if err != nil {
		return nil, fmt.Errorf("the secret %q is damaged, or was sealed to a key that is not in this node's keys file: %w", label, err)
	}
	return secret, nil
}

func sealInfo(label string) []byte { return []byte("lodestar secret 1 " + label) }
