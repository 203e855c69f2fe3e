package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"slices"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// held is the keys of its site that a node has.
type held struct {
	// all has the newest first.
	all []heldKey
	// exchange is the other half of the site's origin. A derived one does not follow from the signing key.
	exchange *ecdh.PrivateKey

	// inUse is the one that it signs and encrypts with, and hop that for its links.
	inUse  heldKey
	signer ed25519.PrivateKey
	hop    *ecdh.PrivateKey
	// present is set if inUse is the site's present key. lacks is set if it may be in a thief's hands instead.
	present, lacks bool
	// partial is set if the site has had a key that is not among all, and that another member could hand over.
	partial bool
}

type heldKey struct {
	public signing.Key
	secret Secret
}

func holding(secret Secret) heldKey { return heldKey{secret.Public(), secret} }

func installedKeys(private Private) held {
	h := held{exchange: exchangeKey(private.Exchange)}
	for _, seed := range slices.Backward(private.Signing) {
		h.all = append(h.all, holding(seed))
	}
	for _, secret := range slices.Backward(private.Former) {
		h.all = append(h.all, holding(secret))
	}
	return h
}

func (h held) find(public signing.Key) (heldKey, bool) {
	at := slices.IndexFunc(h.all, func(k heldKey) bool { return k.public == public })
	if at < 0 {
		return heldKey{}, false
	}
	return h.all[at], true
}

func (h held) misses(key signing.Key) bool {
	_, has := h.find(key)
	return !has
}

func boxInfo(key signing.SiteKey) []byte {
	return wire.Encode([]any{"lodestar site key 1", key.Fleet, key.Site, key.Key})
}

// opening adds each key that is sealed to one of a node's own. None is ever sealed to another of the site's, which the ground has seen.
// But a derived key is its site's inbox, so those that a node was installed with count as its own.
func (h held) opening(sealed []signing.SiteKey, own held, origin message.PublicKeys) held {
	for _, key := range sealed {
		for _, one := range key.Sealed {
			opener, mine := own.find(one.To)
			if mine && slices.ContainsFunc(key.Keys(), h.misses) {
				plain, _ := unseal(encryptionKey(opener.secret), boxInfo(key), one.Box) // a damaged box has nothing
				h = h.unpacking(key.Keys(), plain, origin)
			}
		}
	}
	return h
}

// unpacking takes the secrets of some keys from a box. The other half of the origin may follow them.
func (h held) unpacking(keys []signing.Key, plain []byte, origin message.PublicKeys) held {
	for _, public := range keys {
		if len(plain) < len(Secret{}) {
			return h
		}
		key := holding(Secret(plain))
		if _, has := h.find(public); !has && key.public == public {
			h.all = slices.Insert(slices.Clone(h.all), 0, key)
		}
		plain = plain[len(Secret{}):]
	}
	exchange, err := ecdh.X25519().NewPrivateKey(plain)
	if err == nil && [32]byte(exchange.PublicKey().Bytes()) == origin.Exchange {
		h.exchange = exchange
	}
	return h
}

// using chooses the key to use. A node that lacks the site's signs with one that it was installed with, which nobody believes.
func (h held) using(key signing.SiteKey, good bool, installed Secret) held {
	before := h.inUse
	h.inUse, h.present = h.find(key.Key)
	h.hop, h.lacks = h.exchange, !good || key.Version > 0 && !h.present
	switch {
	case !h.present && before.secret == installed:
		h.inUse = before
	case !h.present:
		h.inUse = holding(installed)
	case key.Version > 0:
		h.hop = encryptionKey(h.inUse.secret)
	}
	if h.inUse != before || h.signer == nil {
		h.signer = ed25519.NewKeyFromSeed(h.inUse.secret[:])
	}
	return h
}
