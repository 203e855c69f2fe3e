package message

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/signing"
)

// Revoked is the part of a charter that only grows: the sites that are shut out for good, and the
// root's statements, among which are the revocations of signers. A ground that is restored has less of it.
type Revoked struct {
	Sites      []contact.Node
	Statements []signing.Statement
}

// Revoked is the charter's.
func (c Charter) Revoked() Revoked { return Revoked{c.Retired, c.Ground().Statements} }

// With is all that either has.
func (r Revoked) With(other Revoked) Revoked {
	return Revoked{slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Sites, other.Sites)))), signing.Union(r.Statements, other.Statements)}
}

// Covers reports whether another has nothing more.
func (r Revoked) Covers(other Revoked) bool {
	own, both := r.With(Revoked{}), r.With(other)
	return len(both.Sites) == len(own.Sites) && len(both.Statements) == len(own.Statements)
}
