package keys

import (
	"crypto/ed25519"
	"crypto/sha512"
	"io"
	"strings"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
)

// Secret is the seed of an Ed25519 key.
type Secret [32]byte

// NewSecret draws one. Only a simulation gives another source than crypto/rand's.
func NewSecret(random io.Reader) (secret Secret) {
	must(io.ReadFull(random, secret[:]))
	return secret
}

// Public is the half that statements name.
func (s Secret) Public() signing.Key { return signingPublic(s) }

// Signer makes statements with it.
func (s Secret) Signer() ssh.Signer { return must(ssh.NewSignerFromKey(ed25519.NewKeyFromSeed(s[:]))) }

func (s Secret) grant(fleet signing.Key, site contact.Node, to Secret, grant signing.Grant) signing.Statement {
	grant.Key = to.Public()
	change := signing.KeyChange{Fleet: fleet, Site: site, Grants: []signing.Grant{grant}}
	change.Consent = ed25519.Sign(ed25519.NewKeyFromSeed(to[:]), change.Offer())
	return must(signing.Sign(s.Signer(), signing.Claim{Keys: &change}))
}

// Ticket lets nodes join one site, with no link.
type Ticket struct {
	Fleet signing.Key  `cbor:"1,keyasint"`
	Site  contact.Node `cbor:"2,keyasint"`
	// Granting signs each node's grant. No node keeps it.
	Granting Secret `cbor:"3,keyasint"`
	// Inbox is kept by members, so the ground can seal to one that it has never heard. A crew's ticket has none.
	Inbox Secret `cbor:"4,keyasint,omitzero"`
	// Chain is the signer's grant of this ticket, and the root's of that signer.
	Chain []signing.Statement `cbor:"5,keyasint"`
}

// NewTicket draws a ticket, or a crew's, and has a signer grant it. Chain[0] is that grant, which the ground must be given.
func NewTicket(random io.Reader, rules signing.Rules, signer ssh.Signer, site contact.Node, kind signing.Kind, name string) (Ticket, error) {
	t := Ticket{Fleet: rules.Fleet(), Site: site, Granting: NewSecret(random)}
	grant := signing.Grant{Kind: kind, Key: t.Granting.Public(), Name: name}
	if kind == signing.Ticket {
		t.Inbox = NewSecret(random)
		grant.Inbox, grant.Origin = t.Inbox.Public(), t.Inbox.origin().Public()
	}
	granted, err := signing.Sign(signer, signing.Claim{Keys: &signing.KeyChange{Fleet: t.Fleet, Site: site, Grants: []signing.Grant{grant}}})
	t.Chain = append([]signing.Statement{granted}, rules.Statements...)
	return t, err
}

// origin is the first key of a site that was added with the ticket of this inbox. It will be handed to
// members of other tickets, and so must not give the inbox away.
func (s Secret) origin() Secret { return expand(s[:], "origin") }

// TicketKeys are what the charter has for a site that is added with a granted ticket.
func TicketKeys(ticket signing.Grant) (message.PublicKeys, error) {
	exchange, err := encryptionPublic(ticket.Origin)
	if err != nil {
		return message.PublicKeys{}, err
	}
	return message.PublicKeys{Signing: ticket.Origin, Exchange: [32]byte(exchange.Bytes()), Ticketed: true}, nil
}

// Join makes a node's own key, as a Member or a Machine. A machine's Private is zero.
func (t Ticket) Join(random io.Reader, kind signing.Kind, name string, places ...string) (Private, Own) {
	own := NewOwn(random, name)
	own.Badge.Places = strings.Join(places, " ")
	granted := t.Granting.grant(t.Fleet, t.Site, own.Keys[0], signing.Grant{Kind: kind, Name: name, Badge: own.Badge})
	own.Statements = signing.Union(t.Chain, []signing.Statement{granted})
	if kind != signing.Member {
		return Private{}, own
	}
	own.Inbox = t.Inbox
	origin := t.Inbox.origin()
	scalar := sha512.Sum512(origin[:])
	return Private{Node: t.Site, Signing: [][32]byte{origin}, Exchange: [32]byte(scalar[:32]), Authority: t.Fleet}, own
}

// Own is what one node alone has. It is kept beside its keys file, outside its data.
type Own struct {
	Name string `cbor:"1,keyasint"`
	// Keys are its first and then each successor. None is deleted, since the ground may not have heard of the next.
	Keys []Secret `cbor:"2,keyasint"`
	// Inbox is that of the ticket that it joined with, if any.
	Inbox Secret `cbor:"3,keyasint,omitzero"`
	// Rotation is the last that it has made a successor for.
	Rotation uint32 `cbor:"4,keyasint,omitempty"`
	// Statements are its own grants, and all that it has learned since.
	Statements []signing.Statement `cbor:"5,keyasint,omitempty"`
	// Origin is the site's, in the charter that the node first started with.
	Origin signing.Key `cbor:"20,keyasint,omitzero"`
	// Badge goes in its grant.
	Badge signing.Badge `cbor:"60,keyasint,omitzero"`
}

// NewOwn is for a node that has its site's derived key, with which its ring grants this one.
func NewOwn(random io.Reader, name string) Own {
	return Own{Name: name, Keys: []Secret{NewSecret(random)}}
}
