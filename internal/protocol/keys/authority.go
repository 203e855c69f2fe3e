// Package keys makes and uses a fleet's keys.
//
// One secret, the Authority, stays with whoever ran init. Every other key is
// derived from it, so a site or a machine can be added years later. No key or
// certificate expires, and none depends on a clock.
package keys

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Authority is the root of a fleet's trust. No node holds it.
type Authority [32]byte

// NewAuthority draws a fresh one.
func NewAuthority() Authority {
	var authority Authority
	rand.Read(authority[:])
	return authority
}

// SeededAuthority is for simulations and tests: anyone can guess it.
func SeededAuthority(seed uint64) Authority {
	return sha256.Sum256(strconv.AppendUint(nil, seed, 10))
}

// SharedAuthority is the same for all who know a secret.
func SharedAuthority(secret string) Authority { return expand([]byte(secret), "shared authority") }

// Name tells one fleet from another, and gives nothing away.
func (a Authority) Name() string { return fmt.Sprintf("%.4x", a.derive("name")) }

// Public is the key that endorses the ground's. It names the fleet for good.
func (a Authority) Public() [32]byte { return signingPublic(a.derive("authority")) }

// Private is one site's secrets.
type Private struct {
	Node contact.Node `cbor:"1,keyasint"`
	// Signing holds the Ed25519 seed of each version. A site signs with the one
	// that its charter names, so a new one can be installed ahead of its use.
	Signing  [][32]byte `cbor:"2,keyasint"`
	Exchange [32]byte   `cbor:"3,keyasint"`
	// Authority is the public key that endorses the ground's keys.
	Authority [32]byte `cbor:"4,keyasint"`
	// Former are the site's keys that the node held before it joined again, oldest first.
	Former []Secret `cbor:"1000,keyasint,omitempty"`
}

// BelongsTo reports whether a charter, of any version, is that of this site's fleet.
func (p Private) BelongsTo(charter message.Charter) bool {
	ground := charter.Ground()
	return ed25519.Verify(p.Authority[:], endorsed(ground), ground.Keys.Endorsement)
}

// Private derives a site's secrets.
func (a Authority) Private(site spec.Site) Private {
	private := Private{Node: site.Node, Exchange: a.derive("exchange", site.Node), Authority: a.Public()}
	for version := range site.KeyVersion + 1 {
		private.Signing = append(private.Signing, a.derive("signing", site.Node, version))
	}
	return private
}

// Members lists a fleet's sites with their public keys.
func (a Authority) Members(fleet spec.Fleet) []message.Member {
	members := message.MembersOf(fleet)
	for i, site := range fleet.Sites() {
		members[i] = a.withKeys(members[i], site.KeyVersion)
	}
	return members
}

// Charter is a new fleet's first charter, with every site at the top level.
// plan is a contact plan in its wire form.
func (a Authority) Charter(fleet spec.Fleet, plan []byte) message.Charter {
	members := a.Members(fleet)
	for i := range members {
		members[i].Level = level.Top
	}
	return message.Charter{Version: 1, Members: members, Plan: plan}
}

// AdminToken is the first operator's token.
func (a Authority) AdminToken() string { return a.token("admin token") }

// MetricsToken reads any node's metrics, and nothing else.
func (a Authority) MetricsToken() string { return a.token("metrics token") }

func (a Authority) token(purpose string) string {
	secret := a.derive(purpose)
	return "lodestar_" + base64.RawURLEncoding.EncodeToString(secret[:])
}

func (a Authority) withKeys(member message.Member, version uint32) message.Member {
	member.Keys = message.PublicKeys{
		Version:  version,
		Signing:  signingPublic(a.derive("signing", member.Node, version)),
		Exchange: [32]byte(exchangeKey(a.derive("exchange", member.Node)).PublicKey().Bytes()),
	}
	if member.Role == message.Ground || version > 0 {
		member.Keys.Endorsement = ed25519.Sign(a.key(), endorsed(member))
	}
	return member
}

func (a Authority) derive(purpose ...any) [32]byte { return expand(a[:], purpose...) }

// expand derives a key for one purpose. The purpose is encoded as a CBOR list,
// so that no two can run together.
func expand(secret []byte, purpose ...any) [32]byte {
	return [32]byte(must(hkdf.Key(sha256.New, secret, []byte("lodestar keys 1"), string(wire.Encode(purpose)), 32)))
}

func signingPublic(seed [32]byte) [32]byte {
	return [32]byte(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

func exchangeKey(seed [32]byte) *ecdh.PrivateKey { return must(ecdh.X25519().NewPrivateKey(seed[:])) }

// must is for calls that fail only on a wrong length or algorithm.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("keys: %v", err))
	}
	return value
}
