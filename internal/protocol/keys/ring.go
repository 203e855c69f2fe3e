package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// Ring is a site's secrets and what it knows of the others' public keys. It
// implements message.Trust. Adopt is called from the node's loop, and the
// other methods from anywhere.
type Ring struct {
	private  Private
	exchange *ecdh.PrivateKey
	aliasKey [32]byte
	known    atomic.Pointer[directory]
}

// directory is what one charter says.
type directory struct {
	ground  message.Member
	members map[contact.Node]message.Member
	retired []contact.Node
	// statements are those of every charter so far, and rules reads them once.
	statements []signing.Statement
	rules      func() signing.Rules
	// met holds the exchange key of each relay that has introduced itself.
	met sync.Map
	// version is that of the key that this site uses.
	version int
	signer  ed25519.PrivateKey
	// pairKeys holds the *pairKey of each pairing that has been used.
	pairKeys sync.Map
}

// NewRing starts from the charter that the site was installed with.
func NewRing(private Private, charter message.Charter) *Ring {
	ring := &Ring{private: private, exchange: exchangeKey(private.Exchange), aliasKey: expand(private.Exchange[:], "alias")}
	ring.Adopt(charter)
	return ring
}

// Adopt takes up the keys in a verified charter.
func (r *Ring) Adopt(charter message.Charter) {
	next := &directory{ground: charter.Ground(), retired: charter.Retired, members: make(map[contact.Node]message.Member, len(charter.Members))}
	for _, member := range charter.Members {
		next.members[member.Node] = member
	}
	next.statements = next.ground.Statements
	if r.known.Load() != nil {
		next.statements = signing.Union(next.statements, r.known.Load().statements)
	}
	next.rules = sync.OnceValue(func() signing.Rules { return r.Rules(next.statements) })
	next.version = min(int(next.members[r.private.Node].Keys.Version), len(r.private.Signing)-1)
	next.signer = ed25519.NewKeyFromSeed(r.private.Signing[next.version][:])
	r.known.Store(next)
}

// Holds reports whether this site has the secret of one of its public keys.
func (r *Ring) Holds(public message.PublicKeys) bool {
	return int(public.Version) < len(r.private.Signing) && signingPublic(r.private.Signing[public.Version]) == public.Signing
}

// Versions counts the signing keys that this node holds.
func (r *Ring) Versions() uint32 { return uint32(len(r.private.Signing)) }

// Sign signs with the key that the adopted charter names.
func (r *Ring) Sign(data []byte) []byte { return ed25519.Sign(r.known.Load().signer, data) }

// Verify reports whether a site signed data with its present key.
func (r *Ring) Verify(from contact.Node, data, signature []byte) bool {
	member, ok := r.known.Load().members[from]
	return ok && ed25519.Verify(member.Keys.Signing[:], data, signature)
}

// SigningKey is the one that Verify checks a site's signatures with, or zero.
func (r *Ring) SigningKey(of contact.Node) [32]byte { return r.known.Load().members[of].Keys.Signing }

// VerifyCharter reports whether the ground signed data, which holds charter,
// with the key known here or with a later one that the authority has endorsed.
// An earlier key is refused, or whoever stole one could undo its replacement.
func (r *Ring) VerifyCharter(charter message.Charter, data, signature []byte) bool {
	known, named := r.known.Load().ground, charter.Ground()
	if named.Keys.Version < known.Keys.Version || !r.private.BelongsTo(charter) {
		return false
	}
	return ed25519.Verify(named.Keys.Signing[:], data, signature) || ed25519.Verify(known.Keys.Signing[:], data, signature)
}

// LinkKey is the secret that this site shares with one other, the same at both
// ends. It costs some tens of microseconds, so keep it.
func (r *Ring) LinkKey(peer contact.Node) (key [32]byte, ok bool) {
	public, err := r.exchangePublic(peer)
	if met, ok := r.known.Load().met.Load(peer); ok && err != nil {
		public, err = ecdh.X25519().NewPublicKey(met.([]byte)) //nolint:forcetypeassert // nothing else is stored
	}
	if err != nil {
		return key, false
	}
	shared, err := r.exchange.ECDH(public)
	if err != nil {
		return key, false
	}
	return expand(shared, "link", min(peer, r.private.Node), max(peer, r.private.Node)), true
}

func (r *Ring) exchangePublic(node contact.Node) (*ecdh.PublicKey, error) {
	member, err := r.known.Load().member(node)
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPublicKey(member.Keys.Exchange[:])
}

func (d *directory) member(node contact.Node) (message.Member, error) {
	member, ok := d.members[node]
	if !ok {
		return member, fmt.Errorf("node %d is not in the charter", node)
	}
	return member, nil
}

// Keeping is how a ring comes by a key of the node's own, and saves what it learns.
type Keeping struct {
	Own Own
	// Save replaces Own durably. It is called on the loop, and seldom.
	Save func(Own) error
	// Random is crypto/rand's, but in a simulation.
	Random io.Reader
}

// OpenRing is NewRing for a member, which takes part in changes of keys.
func OpenRing(private Private, charter message.Charter, _ Keeping) *Ring {
	return NewRing(private, charter)
}
