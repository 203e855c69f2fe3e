package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

var errKeyless = errors.New("this node has not been given its site's present key")

// Ring is a site's secrets and what it knows of the others' public keys. It implements message.Trust.
// The methods that teach it anything are called from the node's loop, and the others from anywhere.
type Ring struct {
	private  Private
	aliasKey [32]byte
	known    atomic.Pointer[directory]
	// pairKeys holds the *pairKey of each pairing that has been used.
	pairKeys sync.Map

	keeping Keeping
	// own has the keys of keeping.Own.
	own      []heldKey
	onChange []func(Change)
}

// Keeping is how a ring comes by a key of the node's own, and saves what it learns.
type Keeping struct {
	Own Own
	// Save replaces Own durably. It is called on the loop, and seldom.
	Save func(Own) error
	// Issuer, if set, is that of the node's certificate now. The node names a new one in a successor's grant, so that its certificates can be revoked.
	Issuer signing.Key
	// Random is crypto/rand's, but in a simulation.
	Random io.Reader
}

// NewRing starts from the charter that the site was installed with. It follows the others' keys, and has none of the node's own.
func NewRing(private Private, charter message.Charter) *Ring {
	return OpenRing(private, charter, Keeping{})
}

// OpenRing is NewRing for a member, which can be given new keys of its site. With no Save it signs no statement.
func OpenRing(private Private, charter message.Charter, keeping Keeping) *Ring {
	ring := &Ring{private: private, aliasKey: expand(private.Exchange[:], "alias"), keeping: keeping}
	for _, secret := range keeping.Own.Keys {
		ring.own = append(ring.own, holding(secret))
	}
	ring.known.Store(&directory{root: private.Authority, held: installedKeys(private)})
	ring.install(ring.known.Load().under(charter).with(keeping.Own.Statements))
	return ring
}

// Adopt takes up the keys in a verified charter.
func (r *Ring) Adopt(charter message.Charter) { r.install(r.known.Load().under(charter)) }

// Holds reports whether this site has the secret of one of its public keys.
func (r *Ring) Holds(public message.PublicKeys) bool {
	return int(public.Version) < len(r.private.Signing) && signingPublic(r.private.Signing[public.Version]) == public.Signing
}

// Versions counts the site's keys that this node holds, as far as the one that it needs. It lacks the key in use
// unless held is above needed. The keys that the ground has drawn count as one, after those of the charter.
func (r *Ring) Versions() (held, needed uint32) {
	known := r.known.Load()
	held, needed = uint32(len(r.private.Signing)), known.members[r.private.Node].Keys.Version
	if key, err := known.keyOf(r.private.Node); key.Version > 0 || err != nil && known.held.lacks {
		held, needed = needed+1, needed+1
	}
	if known.held.present {
		held = max(held, needed+1)
	}
	return held, needed
}

// HasKey reports whether the node holds the key that its site uses, as far as it knows.
func (r *Ring) HasKey() bool {
	held := r.known.Load().held
	return held.present && !held.lacks
}

// Sign signs with the site's key in use, or failing that with the one that the charter names.
func (r *Ring) Sign(data []byte) []byte { return ed25519.Sign(r.known.Load().held.signer, data) }

// Verify reports whether a site signed data with its present key.
func (r *Ring) Verify(from contact.Node, data, signature []byte) bool {
	key, err := r.known.Load().keyOf(from)
	return err == nil && ed25519.Verify(key.Key[:], data, signature)
}

// SigningKey is the one that Verify checks a site's signatures with, or zero.
func (r *Ring) SigningKey(of contact.Node) [32]byte {
	key, _ := r.known.Load().keyOf(of) // zero, then
	return key.Key
}

// VerifyCharter reports whether the ground signed data, which holds charter, with the key known here or with a later one
// that the charter proves. An earlier key is refused, or whoever stole one could undo its replacement.
func (r *Ring) VerifyCharter(charter message.Charter, data, signature []byte) bool {
	known, named := r.known.Load(), charter.Ground()
	if named.Keys.Version < known.ground.Keys.Version || !r.private.BelongsTo(charter) {
		return false
	}
	signedBy := func(key signing.Key) bool { return ed25519.Verify(key[:], data, signature) }
	key, good := known.withGround(named.Keys, named.Statements).fleet.inUse()
	return good && (signedBy(key.Key) || key.Version == 0 && signedBy(known.ground.Keys.Signing))
}

// LinkKey is the secret that this site shares with one other, the same at both
// ends. It costs some tens of microseconds, so keep it until the Edition changes.
func (r *Ring) LinkKey(peer contact.Node) (key [32]byte, ok bool) {
	known := r.known.Load()
	public, err := known.exchangePublic(peer)
	if err != nil || known.held.lacks {
		return key, false
	}
	shared, err := known.held.hop.ECDH(public)
	if err != nil {
		return key, false
	}
	return expand(shared, "link", min(peer, r.private.Node), max(peer, r.private.Node)), true
}

// Edition rises whenever any site's key may have changed.
func (r *Ring) Edition() uint64 { return r.known.Load().edition }

func (d *directory) exchangePublic(node contact.Node) (*ecdh.PublicKey, error) {
	member, listed := d.members[node]
	if met, ok := d.met.Load(node); ok && (!listed || AwaitsTicket(member)) {
		return ecdh.X25519().NewPublicKey(met.([]byte)) //nolint:forcetypeassert // nothing else is stored
	}
	key, err := d.keyOf(node)
	switch {
	case err != nil:
		return nil, err
	case key.Version > 0:
		return encryptionPublic(key.Key)
	}
	return ecdh.X25519().NewPublicKey(member.Keys.Exchange[:])
}
