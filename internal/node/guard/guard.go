// Package guard decides who is a member on a site's LAN, by the rule that holds between sites: a key is good if a
// good key granted it, and no good key revoked it.
//
// A node that has joined shows a certificate of its own key, with the grants that lead to it from the root. One that init
// wrote has a certificate of its site's issuer, which is all that an earlier program knows. It shows that unless it is asked for
// its key. Every copy of init's directory has the same certificate, so its peers ask once a revocation has to tell copies apart.
package guard

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

// Config is what a node trusts from its installation.
type Config struct {
	Fleet  signing.Key
	Origin signing.Origin
	// Issuer is nil on a node that has joined.
	Issuer *x509.Certificate
	// Ground takes no ticket. Its port is public, so it looks at grants only while a certificate that it would take is revoked.
	Ground bool
	// Pinned are the issuers that its ticket named, for the agents that init wrote.
	Pinned []signing.Key
	// Outlived are the revocations of certificates from before the site last changed its issuer.
	Outlived []signing.Certificate
}

// Guard is safe for use by any goroutine.
type Guard struct {
	config Config
	known  atomic.Pointer[knowledge]
	// Met, if set, is given the grants of each new peer, even of one that is pending. Set it before the first connection.
	Met func([]signing.Statement)
	// OldPackage is set, as early, if the node's installed program knows no keys. A peer that is wiped
	// back to the same one can show only its certificate, which therefore holds until it is revoked by name.
	OldPackage bool
}

// knowledge never changes.
type knowledge struct {
	own    keys.Own
	origin signing.Origin
	rules  func() signing.Rules
	roll   func() signing.Roll
	// good is the node's latest good key, if it has one. asks is set if it wants its peers' keys, and not their certificates.
	good func() (keys.Secret, bool)
	asks func() bool
	// admitted has the hashes of the certificates that have passed, and shown the node's own by place.
	admitted, shown sync.Map
}

// New starts from what the node has saved.
func New(config Config, own keys.Own) *Guard {
	g := &Guard{config: config}
	g.Know(config.Origin, own)
	return g
}

// Know replaces the node's keys and statements. The signatures are checked when they are next needed.
func (g *Guard) Know(origin signing.Origin, own keys.Own) {
	origin.Ground = origin.Ground || g.config.Ground
	next := &knowledge{own: own, origin: origin}
	next.rules = sync.OnceValue(func() signing.Rules { return signing.Read(g.config.Fleet, own.Statements) })
	next.roll = sync.OnceValue(func() signing.Roll { return next.rules().Roll(origin, own.Statements) })
	next.good, next.asks = sync.OnceValues(next.latestGood), sync.OnceValue(func() bool { return g.asksForKeys(next) })
	g.known.Store(next)
}

func (k *knowledge) latestGood() (keys.Secret, bool) {
	for _, key := range slices.Backward(k.own.Keys) {
		if _, good := k.roll().Good(key.Public()); good {
			return key, true
		}
	}
	return keys.Secret{}, false
}

// waits is true of a node with no good key. It goes by certificates, since a site that has been installed
// again has only such members, and must form its group before anyone can approve them. That takes
// its keepers too, so init's agents, which have no key at all, do the same.
func (k *knowledge) waits() bool {
	_, good := k.good()
	return !good
}

func (g *Guard) asksForKeys(known *knowledge) bool {
	switch {
	case g.config.Issuer == nil:
		return true
	case len(known.roll().Ended()) == 0 || known.waits():
		return false
	}
	issuer := keys.IssuerKey(g.config.Issuer)
	return !g.config.Ground || slices.ContainsFunc(known.roll().EndedCertificates(), func(c signing.Certificate) bool { return g.isEnded(known, issuer, c.Place) })
}

// Roll is the site's, as this node knows it.
func (g *Guard) Roll() signing.Roll { return g.known.Load().roll() }

// Chain is all that a machine needs to keep or to hear: what the root and signers have stated, and this node's grants.
func (g *Guard) Chain() []signing.Statement { return g.known.Load().chain() }

func (k *knowledge) chain() []signing.Statement {
	var holders []signing.Key
	if len(k.own.Keys) > 0 {
		holders = append(holders, k.own.Keys[0].Public())
	}
	return signing.Union(k.rules().Statements, k.roll().Chain(holders...))
}

// Check refuses a connection unless its peer is a good member by what is known now. It may be asked again and again.
func (g *Guard) Check(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("the peer has no certificate")
	}
	known, leaf := g.known.Load(), state.PeerCertificates[0]
	sum := sha256.Sum256(leaf.Raw)
	if _, admitted := known.admitted.Load(sum); admitted {
		return nil
	}
	var err error
	if key, chain, granted := keys.Shown(leaf); granted && (!g.config.Ground || known.asks()) {
		err = g.checkGrant(known, key, leaf.Subject.CommonName, chain)
	} else {
		err = g.checkIssued(known, state.PeerCertificates)
	}
	if err == nil {
		known.admitted.Store(sum, true)
	}
	return err
}

func (g *Guard) checkGrant(known *knowledge, key signing.Key, place string, encoded []byte) error {
	shown, err := wire.Decode[[]signing.Statement](encoded)
	if err != nil {
		return fmt.Errorf("the grants of %q cannot be read: %w", place, err)
	}
	// The peer leaves out what it likes, but cannot take away what this node has.
	all := slices.Concat(known.chain(), FromAStranger(shown))
	rules := signing.Read(g.config.Fleet, all)
	roll := rules.Roll(known.origin, all)
	if at := slices.IndexFunc(roll.Entries, func(e signing.Entry) bool { return e.Key == key }); at >= 0 && g.Met != nil {
		g.Met(signing.Union(rules.Statements, roll.Chain(roll.Entries[at].Holder())))
	}
	entry, good := roll.Good(key)
	switch {
	case !good:
		return fmt.Errorf("the key %s of %q is revoked, waits for approval, or is of another site", key, place)
	case !mayHold(entry.Grant, place):
		return fmt.Errorf("%s is not granted the place %q", entry.Describe(), place)
	}
	return nil
}

// FromAStranger leaves out the revocations of signers. One ends that signer's own revocations, so a thief would
// show it without the root's renewal of those. Only the charter and good members bring the two together.
func FromAStranger(statements []signing.Statement) []signing.Statement {
	return slices.DeleteFunc(slices.Clone(statements), func(s signing.Statement) bool {
		claim, err := wire.Decode[signing.Claim](s.Claim)
		return err != nil || claim.Revoke != nil
	})
}

// mayHold keeps a crew's ticket from making a controller, whatever place it names.
func mayHold(grant signing.Grant, place string) bool {
	peer, err := keys.PeerNamed(place)
	switch grant.Kind {
	case signing.Ticket, signing.CrewTicket:
		return place == TicketHolder
	case signing.Member:
		return err == nil && grant.Holds(place)
	case signing.Machine:
		return err == nil && grant.Holds(place) && peer.Machine
	case signing.Derived:
	}
	return false
}

func (g *Guard) checkIssued(known *knowledge, shown []*x509.Certificate) error {
	issuer, place := g.config.Issuer, shown[0].Subject.CommonName
	peer, err := keys.PeerNamed(place)
	if err != nil {
		return err
	}
	if issuer == nil {
		// A controller has a granted key to show, and so only an agent needs another's word for its issuer.
		if len(shown) < 2 || !peer.Machine || !slices.Contains(slices.Concat(g.config.Pinned, known.roll().Issuers()), keys.IssuerKey(shown[1])) {
			return fmt.Errorf("no good member has named the issuer of %s", place)
		}
		issuer = shown[1]
	}
	if err := keys.CheckIssued(shown[0], issuer); err != nil {
		return err
	}
	switch ground, waits := g.config.Ground, known.waits(); {
	case ground && waits:
	case g.isEnded(known, keys.IssuerKey(issuer), place):
		return fmt.Errorf("the certificate of %s is revoked", place)
	case g.OldPackage:
	case ground && known.asks(), !ground && !waits && known.roll().Outgrown(place):
		return fmt.Errorf("%s shows only what init wrote, and since a revocation needs a good key", place)
	}
	return nil
}

// isEnded allows for a ground that still names the site's issuer as the node's grant does.
func (g *Guard) isEnded(known *knowledge, issuer signing.Key, place string) bool {
	asGranted := signing.Certificate{Issuer: known.own.Badge.Issuer, Place: place}
	return known.roll().Ends(signing.Certificate{Issuer: issuer, Place: place}) || known.roll().Ends(asGranted) && !slices.Contains(g.config.Outlived, asGranted)
}
