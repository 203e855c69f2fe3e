package keys

import (
	"crypto/ed25519"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func (a Authority) key() ed25519.PrivateKey {
	seed := a.derive("authority")
	return ed25519.NewKeyFromSeed(seed[:])
}

// Signer is the root's key, for statements.
func (a Authority) Signer() ssh.Signer { return must(ssh.NewSignerFromKey(a.key())) }

// State signs a claim as the root.
func (a Authority) State(claim signing.Claim) signing.Statement {
	return must(signing.Sign(a.Signer(), claim))
}

// Rules reads some statements under this fleet's root.
func (r *Ring) Rules(statements []signing.Statement) signing.Rules {
	return signing.Read(r.private.Authority, statements)
}

// CheckSigned refuses a version that this site may run only with a signature, and that lacks a good one.
// It goes by every statement that any adopted charter has had.
func (r *Ring) CheckSigned(app string, release digest.Sum, wanted spec.App) error {
	if wanted.SignedAs() == "" {
		return nil
	}
	return r.known.Load().rules().Check(app, release, wanted)
}

// LaterProgram is signing.Rules.Later, for a program that CheckSigned has passed. A site that may still go back to
// release 3.1, whose signatures have no date, takes any.
func (r *Ring) LaterProgram(newest []byte, wanted spec.App) ([]byte, error) {
	known := r.known.Load()
	if !known.members[r.private.Node].TakesKeys() || !known.rules().Requires(wanted) {
		return newest, nil
	}
	return known.rules().Later(newest, wanted.Signature)
}

// Endorses reports whether the root made a site's replacement key. A replaced key never comes
// back, so anyone who could name a new one could shut the site out.
func (r *Ring) Endorses(member message.Member) bool {
	return ed25519.Verify(r.private.Authority[:], endorsed(member), member.Keys.Endorsement)
}

// endorsed is what the authority signs of a site's entry. The ground's has words of its
// own, or a charter could name as the ground any site whose key was stolen.
func endorsed(member message.Member) []byte {
	what := "site keys"
	if member.Role == message.Ground {
		what = "ground keys"
	}
	return wire.Encode([]any{what, member.Node, member.Keys.Version, member.Keys.Signing, member.Keys.Exchange})
}

// EndorseMembers signs a whole list of members, in its wire form, for `fleet apply`.
func (a Authority) EndorseMembers(members []byte) []byte {
	return ed25519.Sign(a.key(), endorsedMembers(members))
}

// EndorsesMembers reports whether the root signed a list of members.
func (r *Ring) EndorsesMembers(members, signature []byte) bool {
	return ed25519.Verify(r.private.Authority[:], endorsedMembers(members), signature)
}

func endorsedMembers(members []byte) []byte { return wire.Encode([]any{"members", digest.Of(members)}) }
