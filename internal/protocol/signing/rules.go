package signing

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/ssh"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
)

// RootName is what the fleet's own key is called among the signers.
const RootName = "root"

// Policy says which kinds of app need a signature. The one with the highest Serial holds.
type Policy struct {
	Serial uint64       `cbor:"1,keyasint"`
	Signed []spec.Class `cbor:"2,keyasint"`
}

// DefaultPolicy holds until the root states another.
func DefaultPolicy() Policy { return Policy{Signed: []spec.Class{spec.Upgrades}} }

// Rules are what the root has stated.
type Rules struct {
	Root Signer
	// Signers have been granted and not Revoked.
	Signers, Revoked []Signer
	Policy           Policy
	// Statements are those that the rules come from.
	Statements []Statement

	// grants has the statement that names each key.
	grants map[string]Statement
}

// Read passes over any statement that the root did not sign.
func Read(root [32]byte, statements []Statement) Rules {
	key, err := ssh.NewPublicKey(ed25519.PublicKey(root[:]))
	if err != nil {
		panic(err) // only for a key of another length
	}
	r := Rules{Root: Signer{Name: RootName, Key: key.Marshal()}, Policy: DefaultPolicy(), grants: map[string]Statement{}}
	for _, one := range openAll(statements) {
		statement, claim := one.statement, one.claim
		switch {
		case !one.by.Is(r.Root):
			continue
		case claim.Grant != nil && slices.ContainsFunc(r.Signers, claim.Grant.Is):
			continue
		case claim.Grant != nil:
			r.Signers, r.grants[string(claim.Grant.Key)] = append(r.Signers, *claim.Grant), statement
		case claim.Revoke != nil:
			r.Revoked = append(r.Revoked, *claim.Revoke)
		case claim.Policy == nil:
			continue
		case claim.Policy.Serial > r.Policy.Serial:
			r.Policy = *claim.Policy
		}
		r.Statements = append(r.Statements, statement)
	}
	r.Signers = slices.DeleteFunc(r.Signers, func(s Signer) bool { return slices.ContainsFunc(r.Revoked, s.Is) })
	slices.SortStableFunc(r.Signers, func(a, b Signer) int { return cmp.Compare(a.Name, b.Name) })
	return r
}

// Is compares keys, and not names.
func (s Signer) Is(other Signer) bool { return bytes.Equal(s.Key, other.Key) }

// With adds some statements.
func (r Rules) With(statements ...Statement) Rules {
	return Read(r.Fleet(), slices.Concat(r.Statements, statements))
}

// Fleet is the root's public key.
func (r Rules) Fleet() Key { return r.Root.plain() }

// Find gives the name of a key that may sign.
func (r Rules) Find(key Signer) (Signer, error) {
	if key.Is(r.Root) {
		return r.Root, nil
	}
	if at := slices.IndexFunc(r.Signers, key.Is); at >= 0 {
		return r.Signers[at], nil
	}
	if at := slices.IndexFunc(r.Revoked, key.Is); at >= 0 {
		return key, fmt.Errorf("it is signed by %s, whose key was revoked", r.Revoked[at].Name)
	}
	return key, fmt.Errorf("it is signed by %s, which is not one of the fleet's signers", key.Fingerprint())
}

// CheckNames refuses two signers that people could not tell apart.
func (r Rules) CheckNames() error {
	for i, signer := range r.Signers {
		if signer.Name == RootName || i > 0 && r.Signers[i-1].Name == signer.Name {
			return fmt.Errorf("another signer is called %s; revoke that one first, or choose another name", signer.Name)
		}
	}
	return nil
}

// Requires reports whether an app may run only with a signature.
func (r Rules) Requires(app spec.App) bool { return slices.Contains(r.Policy.Signed, app.Class()) }

// Takes is Requires, but is also true of Files that a privileged app could use only if they were signed.
func (r Rules) Takes(app spec.App) bool { return slices.Contains(r.Policy.Signed, app.SignedAs()) }

// CheckShutOut names the signer who has revoked a site.
func (r Rules) CheckShutOut(statement Statement, node contact.Node) (Signer, error) {
	claim, by, err := statement.Open()
	if err != nil {
		return by, err
	}
	if claim.ShutOut == nil || *claim.ShutOut != (ShutOut{Fleet: r.Root.Fingerprint(), Node: node}) {
		return by, errors.New("its signature is of something else")
	}
	return r.Find(by)
}
