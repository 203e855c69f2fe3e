package signing

import (
	"fmt"
	"slices"
	"strings"
)

// A node that init wrote also has a certificate, and an agent of those has nothing else. It
// is good until something is revoked, so a node that is wiped back to an earlier package returns.

const replicaPrefix = "replica/"

// Certificate names the one that an issuer gave a place.
type Certificate struct {
	_      struct{} `cbor:",toarray"`
	Issuer Key
	Place  string
}

// Ends reports whether a good signer has revoked a certificate.
func (r Roll) Ends(certificate Certificate) bool {
	return slices.Contains(r.EndedCertificates(), certificate)
}

// Outgrown reports whether a place is a member's, at a site whose derived key has ended. Every copy of
// init's directory has that place's certificate, so only a good key tells the member from an old image.
func (r Roll) Outgrown(place string) bool {
	return len(r.Ended()) > 0 && (strings.HasPrefix(place, replicaPrefix) || r.hasMemberOfInit(place))
}

func (r Roll) hasMemberOfInit(place string) bool {
	return slices.ContainsFunc(r.Entries, func(e Entry) bool { return e.Good && e.isOfInit(place) })
}

func (g Grant) isOfInit(place string) bool {
	return g.Kind == Member && g.Issuer != Key{} && g.Holds(place)
}

// EndedCertificates lists all of those.
func (r Roll) EndedCertificates() (ended []Certificate) {
	for _, c := range r.changes {
		if c.good {
			ended = append(ended, c.Certificates...)
		}
	}
	return ended
}

// Issuers lists those that the good members name with their latest keys.
func (r Roll) Issuers() (issuers []Key) {
	for _, e := range r.Entries {
		if e.Good && e.Kind == Member && e.Issuer != (Key{}) && !slices.ContainsFunc(r.successors(e), r.IsMember) {
			issuers = append(issuers, e.Issuer)
		}
	}
	return inOrder(issuers)
}

// IssuerToPin is the one whose agents a new ticket's nodes should take, if any. It outlasts the
// last of init's controllers, since the agents do. If members disagree, one is false.
func (r Roll) IssuerToPin() []Key {
	if issuers := r.presentIssuers(); len(issuers) == 1 {
		return issuers
	}
	return nil
}

func (r Roll) presentIssuers() []Key {
	if issuers := r.Issuers(); len(issuers) > 0 {
		return issuers
	}
	return r.everIssuers()
}

// Chain lists what signers have stated of the site, and the grants that lead from there to some nodes' keys.
func (r Roll) Chain(holders ...Key) (chain []Statement) {
	for _, c := range r.changes {
		if c.bySigner || c.taken && slices.Contains(holders, c.Grants[0].Holder()) {
			chain = append(chain, c.statement)
		}
	}
	return chain
}

// Place is the first of a badge's.
func (b Badge) Place() string {
	place, _, _ := strings.Cut(b.Places, " ")
	return place
}

// Plain is the key itself, if it is of Ed25519.
func (s Signer) Plain() Key { return s.plain() }

// String is the kind's name for people.
func (k Kind) String() string {
	return map[Kind]string{Ticket: "ticket", CrewTicket: "crew-ticket", Member: "member", Machine: "machine", Derived: "derived"}[k]
}

// Describe names a key for people.
func (g Grant) Describe() string {
	switch {
	case g.Kind == Derived:
		return "the key that init derived"
	case g.First != Key{}:
		return fmt.Sprintf("the %s %s, with the later key %s", g.Kind, g.Name, g.Key)
	}
	return fmt.Sprintf("the %s %s, with the key %s", g.Kind, g.Name, g.Key)
}
