package keys

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// hello brings the two ends of a hop to the same keys. It travels in the clear and needs no earlier key, since the news
// would otherwise have to cross a link that it has broken. All in it proves itself, so a replay or a forgery does nothing.
type hello struct {
	Statements []signing.Statement `cbor:"1,keyasint"`
	// Ground is set once the root has replaced the ground's derived key, with which its members were granted.
	Ground message.PublicKeys `cbor:"2,keyasint,omitzero"`
	// Asks is set if the sender's charter has no key for its peer, as after the ground was restored from before that site's ticket.
	Asks bool `cbor:"3,keyasint,omitempty"`
}

// Hello is what a peer may need before it can hear this node, or be heard. It is nothing while both have the keys that they began with.
func (r *Ring) Hello(peer contact.Node) []byte {
	known := r.known.Load()
	self := known.members[r.private.Node]
	// A node that was installed again may have a charter from before its site was raised.
	if !self.TakesKeys() && !known.held.lacks {
		return nil
	}
	var statements []signing.Statement
	for _, node := range []contact.Node{self.Node, peer} {
		if h := known.historyOf(node); len(h.all()) > 0 {
			statements = append(statements, h.roll().Proof(known.fleet.roll())...)
		}
	}
	statements = slices.Concat(statements, r.plea(known, self, peer))
	// The ground's own slices mend its neighbours' views of other sites. Only a hello can mend a site's view of itself.
	if h := known.sites[peer]; h != nil {
		statements = append(statements, h.roll().Ruling()...)
	}
	asks := AwaitsTicket(known.members[peer])
	// A peer that has not heard of a signer's end may go by what its thief has said, and one that has may lack what was renewed.
	if len(known.rules().Revoked) > 0 {
		statements = append(statements, known.rollOf(self.Node).Ruling()...)
	} else if len(statements) == 0 && !asks {
		return nil
	}
	said := hello{Asks: asks, Statements: signing.Union(statements, known.rules().Statements, known.fleet.roll().Ruling())}
	if known.ground.Keys.Version > 0 {
		said.Ground = known.ground.Keys
	}
	return wire.Encode(said)
}

// plea is what a node says of itself. One that lacks its site's key says who it is, and which keys it would refuse, for the
// ground to draw another. A relay that was added by a ticket shows that, for sites whose charters do not name it yet.
// So does any site, to a peer that has asked.
func (r *Ring) plea(known *directory, self message.Member, peer contact.Node) (statements []signing.Statement) {
	lacks, introduces := !r.HasKey(), self.Keys.Ticketed && (self.Role == message.Relay || slices.Contains(known.askers, peer))
	if len(r.own) == 0 || !lacks && !introduces {
		return nil
	}
	roll := known.rollOf(self.Node)
	if lacks {
		return append(roll.Plea(), r.grantsAhead(known, self)...)
	}
	for _, e := range roll.Entries {
		if e.Origin == roll.Key {
			statements = append(statements, e.Chain()...)
		}
	}
	return statements
}

// grantsAhead grants the node's key with each later version of the derived key that it holds. The ground may have put one
// in force, and would pass over a grant by the version that this node's charter names. No newer charter opens without a key.
func (r *Ring) grantsAhead(known *directory, self message.Member) (grants []signing.Statement) {
	if self.Keys.Ticketed || !r.Holds(self.Keys) {
		return nil
	}
	for _, derived := range r.private.Signing[self.Keys.Version+1:] {
		grants = append(grants, r.grantedBy(derived, known))
	}
	return grants
}

// Hear takes up a hello that seems to come from a peer. It reports whether that cost work to no purpose.
func (r *Ring) Hear(peer contact.Node, data []byte) (wasted bool) {
	said, err := wire.Decode[hello](data)
	known := r.known.Load()
	if err != nil {
		return true
	}
	if _, listed := known.members[peer]; said.Asks && listed && !slices.Contains(known.askers, peer) {
		next := *known
		next.askers, next.edition = append(slices.Clip(known.askers), peer), known.edition+1
		known = &next
		r.known.Store(known)
	}
	ground := known.ground
	ground.Keys = said.Ground
	if ground.Keys.Version > known.ground.Keys.Version && r.Endorses(ground) {
		r.install(known.withGround(ground.Keys, nil).readAgain())
	}
	// A neighbour has no call to speak of others, and could make this node check a whole fleet's signatures.
	statements := slices.DeleteFunc(said.Statements, func(s signing.Statement) bool {
		site, aboutKeys := s.Site()
		return aboutKeys && site != peer && site != r.private.Node && site != ground.Node
	})
	strange := signing.Without(statements, signing.Union(known.kept(r.private.Node), known.sites[peer].all()))
	learned := r.Learn(strange)
	if member, listed := known.members[peer]; !listed || AwaitsTicket(member) {
		learned = r.known.Load().meet(peer, statements) || learned
	}
	return len(strange) > 0 && !learned
}

// meet is Ring.Meet for a relay that has a ticket, or a key that the ground drew. It reports whether that is news.
func (d *directory) meet(node contact.Node, statements []signing.Statement) bool {
	roll := d.rules().Roll(signing.Origin{Site: node}, statements)
	for _, e := range roll.Entries {
		if e.Good && e.Kind == signing.Ticket {
			roll.Key = e.Origin
		}
	}
	key, good := roll.InUse(d.fleet.roll())
	public, err := encryptionPublic(key.Key)
	if !good || key.Key == (signing.Key{}) || err != nil || slices.Contains(d.retired, node) {
		return false
	}
	_, before := d.met.Swap(node, public.Bytes())
	return !before
}
