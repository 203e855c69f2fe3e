package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// A site's encryption key is its signing key, taken as an X25519 key (RFC 7748,
// section 4.1). So every charter has it already, and keyVersion replaces it.

func encryptionKey(seed [32]byte) *ecdh.PrivateKey {
	scalar := sha512.Sum512(seed[:])
	return exchangeKey([32]byte(scalar[:32]))
}

func encryptionPublic(key [32]byte) (*ecdh.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPublicKey(point.BytesMontgomery())
}

// Level is this site's, by the adopted charter.
func (r *Ring) Level() level.Level { return r.known.Load().members[r.private.Node].Level }

// pairKey is what two sites encrypt under. Its IV is a MAC of the message, as in
// SIV, so no nonce is stored that an old or empty disk could repeat.
type pairKey struct {
	mac   [32]byte
	block cipher.Block
}

// pairing names a pairKey by the other site, its key, and this one's.
type pairing struct {
	peer        contact.Node
	theirs, own signing.Key
}

// PrepareCiphers works out the key for each member's notices, which is otherwise done at its first use. It blocks.
func (r *Ring) PrepareCiphers() {
	known := r.known.Load()
	for peer := range known.members {
		_, _ = r.pairKey(known, peer, known.held.inUse) // its first use gives the error
	}
}

func (r *Ring) pairKey(known *directory, peer contact.Node, own heldKey) (*pairKey, error) {
	theirs, err := known.keyOf(peer)
	if err != nil {
		return nil, err
	}
	p := pairing{peer, theirs.Key, own.public}
	if key, ok := r.pairKeys.Load(p); ok {
		return key.(*pairKey), nil
	}
	public, err := encryptionPublic(theirs.Key)
	if err != nil {
		return nil, err
	}
	shared, err := encryptionKey(own.secret).ECDH(public)
	if err != nil {
		return nil, err
	}
	low, high := min(p.peer, r.private.Node), max(p.peer, r.private.Node)
	secret := expand(shared, "notice cipher", low, high)
	key := &pairKey{mac: expand(shared, "notice mac", low, high), block: must(aes.NewCipher(secret[:]))}
	r.pairKeys.Store(p, key)
	return key, nil
}

func (k *pairKey) iv(context, plain []byte) []byte {
	return mac(k.mac, binary.BigEndian.AppendUint32(nil, uint32(len(context))), context, plain)[:aes.BlockSize]
}

func mac(key [32]byte, parts ...[]byte) []byte {
	sum := hmac.New(sha256.New, key[:])
	for _, part := range parts {
		sum.Write(part)
	}
	return sum.Sum(nil)
}

// Encrypt makes plain readable only by this site and one other, and only with
// the same context. It adds 16 bytes.
func (r *Ring) Encrypt(peer contact.Node, context, plain []byte) ([]byte, error) {
	known := r.known.Load()
	if known.held.lacks {
		return nil, errKeyless
	}
	key, err := r.pairKey(known, peer, known.held.inUse)
	if err != nil {
		return nil, err
	}
	out := slices.Concat(key.iv(context, plain), plain)
	cipher.NewCTR(key.block, out[:aes.BlockSize]).XORKeyStream(out[aes.BlockSize:], plain)
	return out, nil
}

// Decrypt reverses the other site's Encrypt. It tries each of this site's keys,
// since the other may not have heard of the newest.
func (r *Ring) Decrypt(peer contact.Node, context, encrypted []byte) ([]byte, error) {
	if len(encrypted) < aes.BlockSize {
		return nil, errors.New("the ciphertext is cut short")
	}
	known, iv, plain := r.known.Load(), encrypted[:aes.BlockSize], make([]byte, len(encrypted)-aes.BlockSize)
	for _, own := range known.held.all {
		key, err := r.pairKey(known, peer, own)
		if err != nil {
			return nil, err
		}
		cipher.NewCTR(key.block, iv).XORKeyStream(plain, encrypted[aes.BlockSize:])
		if hmac.Equal(key.iv(context, plain), iv) {
			return plain, nil
		}
	}
	return nil, fmt.Errorf("node %d encrypted it with a key that has been replaced, or to one that is not in this node's keys file", peer)
}

// Alias stands for a name where relays must tell names apart. Only this site
// can make it. It outlasts a change of keys, which would otherwise move every
// notice to a new slot.
func (r *Ring) Alias(name string) string {
	return base64.RawURLEncoding.EncodeToString(mac(r.aliasKey, []byte(name))[:9])
}

// Fingerprint is a hash that only this site can make. It outlasts a change of keys.
func (r *Ring) Fingerprint(data []byte) digest.Short {
	return digest.Sum(mac(expand(r.private.Exchange[:], "fingerprint"), data)).Short()
}

// PatchKey is the key for a patch with this hash. Every ground replica derives
// the same one, so equal patches stay equal pieces, and no key serves two.
func (r *Ring) PatchKey(plain digest.Sum) message.PatchKey {
	secret := r.installed(r.known.Load())
	key := expand(secret[:], "patch", plain)
	return message.PatchKey(key[:len(message.PatchKey{})])
}
