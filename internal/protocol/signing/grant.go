package signing

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base32"
	"slices"
	"strings"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/dtn/contact"
)

// Key is a public Ed25519 key. Secrets are sealed to its X25519 form.
type Key [32]byte

// String is short enough to type, and too long to find another key for.
func (k Key) String() string { return strings.ToLower(base32.StdEncoding.EncodeToString(k[:10])) }

// Compare orders keys by their bytes.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

func inOrder(keys []Key) []Key {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), Key.Compare))
}

// plain is zero for any other kind of key than Ed25519.
func (s Signer) plain() Key {
	key, isPlain := bytes.CutPrefix(s.Key, []byte("\x00\x00\x00\x0b"+ssh.KeyAlgoED25519+"\x00\x00\x00\x20"))
	if !isPlain || len(key) != ed25519.PublicKeySize {
		return Key{}
	}
	return Key(key)
}

// Kind says what a granted key may do. The numbers are part of the wire format.
type Kind uint8

// The kinds.
const (
	// Ticket grants a site's members and machines.
	Ticket Kind = iota + 1
	// CrewTicket grants only machines.
	CrewTicket
	// Member is a controller's, a relay's or a ground replica's own key. It is given its site's key, and grants its own successor.
	Member
	// Machine is an agent's own key. It is given nothing, and grants its own successor.
	Machine
	// Derived is the key that the root derives for a site. Nobody grants it. It serves as a Ticket, and as that ticket's inbox.
	Derived
)

// Grant makes a key good, for as long as the key that signed it is.
type Grant struct {
	Kind Kind   `cbor:"1,keyasint"`
	Key  Key    `cbor:"2,keyasint"`
	Name string `cbor:"3,keyasint,omitempty"`
	// Inbox is the half of a Ticket that only opens, and that its members keep.
	Inbox Key `cbor:"4,keyasint,omitzero"`
	// First is the key that a node began with, if Key is a successor.
	First Key `cbor:"5,keyasint,omitzero"`
	// Origin is the key of a site that is added to the fleet with this Ticket.
	Origin Key `cbor:"6,keyasint,omitzero"`
	Badge
}

// Badge is what a node is on its site's LAN.
type Badge struct {
	// Places are the names of its lan.Peer, and of any agent's that it runs, with a space between.
	Places string `cbor:"7,keyasint,omitempty"`
	// Issuer, if init wrote the node, is the hash of the key that signed its site's certificates.
	Issuer Key `cbor:"8,keyasint,omitzero"`
}

// Holds reports whether a place is among the badge's.
func (b Badge) Holds(place string) bool { return slices.Contains(strings.Fields(b.Places), place) }

// Holder names a node, whichever of its keys this is.
func (g Grant) Holder() Key {
	if g.First != (Key{}) {
		return g.First
	}
	return g.Key
}

// KeyChange grants and revokes keys of one site, all or none. Only signers and the root revoke.
type KeyChange struct {
	// Fleet is the root's key, since one signer may serve several fleets.
	Fleet  Key          `cbor:"1,keyasint"`
	Site   contact.Node `cbor:"2,keyasint"`
	Grants []Grant      `cbor:"3,keyasint,omitempty"`
	// Revoke ends single keys: tickets, inboxes, and those that members have replaced.
	Revoke []Key `cbor:"4,keyasint,omitempty"`
	// Members ends every key of these holders, also successors that nobody has heard of.
	Members []Key `cbor:"5,keyasint,omitempty"`
	// Machines ends these holders, or crew tickets. They never had the site's key, so that stays.
	Machines []Key `cbor:"6,keyasint,omitempty"`
	// Rotation has each member make a successor, and the ground a new key for the site, when it changes the highest.
	Rotation uint32 `cbor:"7,keyasint,omitempty"`
	// Consent is the granted key's own signature of Offer, where no signer makes the grant. The thief
	// of a ticket could otherwise grant an honest node's key again, in another place or as a machine's.
	Consent []byte `cbor:"61,keyasint,omitempty"`
	// Certificates ends some that init wrote.
	Certificates []Certificate `cbor:"60,keyasint,omitempty"`
}

// SiteKey is the key that a site signs and encrypts with, sealed to those that may hold it. A member of the
// ground draws it. With no Version it is a handover: a member of the site passes on the keys that it holds.
type SiteKey struct {
	Fleet   Key          `cbor:"1,keyasint"`
	Site    contact.Node `cbor:"2,keyasint"`
	Version uint64       `cbor:"3,keyasint,omitempty"`
	Key     Key          `cbor:"4,keyasint"`
	// After lists what had been revoked when it was drawn, and Rotation is the last that had been asked for.
	After    []Key    `cbor:"5,keyasint,omitempty"`
	Rotation uint32   `cbor:"6,keyasint,omitempty"`
	Sealed   []Sealed `cbor:"7,keyasint,omitempty"`
	// Earlier is set in a handover. Each box then has their secrets too, since apps' secrets were sealed to them.
	Earlier []Key `cbor:"8,keyasint,omitempty"`
	// Signers has the hash of each that had been revoked when it was drawn.
	Signers []Key `cbor:"9,keyasint,omitempty"`
}

// Keys lists those whose secrets each box has, in that order.
func (k SiteKey) Keys() []Key { return append([]Key{k.Key}, k.Earlier...) }

// Sealed is the secret of a SiteKey, for the holder of one key.
type Sealed struct {
	_   struct{} `cbor:",toarray"`
	To  Key
	Box []byte
}

// Origin is the key that a site has in the charter, which it uses until the ground draws another.
type Origin struct {
	Site            contact.Node
	Key             Key
	Derived, Ground bool
}
