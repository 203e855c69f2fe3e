package message

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/signing"
)

// A site holds only its share of the charter. The share has two halves, its members and its
// plan, and each travels by itself: keys go ahead of all else, and contacts behind intents.
// A slice brings a half up to date from whichever state the site last showed, or a later one.

// Edition names one state of one half of a share.
type Edition struct {
	// Version is that of the charter which it was taken from.
	Version uint64     `cbor:"1,keyasint"`
	Digest  digest.Sum `cbor:"2,keyasint,omitzero"`
}

// MemberSlice is the body of a KindMembers notice.
type MemberSlice struct {
	Edition
	// Members always has the ground and the addressee. So a site that has gone back
	// to any older state learns from it which keys to sign with, and to believe.
	Members []Member `cbor:"3,keyasint"`
	// Whole is set if Members replaces all of them. Otherwise only Gone are dropped.
	Whole   bool           `cbor:"4,keyasint,omitempty"`
	Gone    []contact.Node `cbor:"5,keyasint,omitempty"`
	Retired []contact.Node `cbor:"6,keyasint,omitempty"`
}

// PlanSlice is the body of a KindPlan notice.
type PlanSlice struct {
	Edition
	// Plan is in its wire form. It replaces the site's if Whole is set, and otherwise fills Gaps.
	Plan  []byte        `cbor:"3,keyasint,omitempty"`
	Whole bool          `cbor:"4,keyasint,omitempty"`
	Gaps  []contact.Gap `cbor:"5,keyasint,omitempty"`
}

// PlanCopy is a site's answer to a KindPlanWanted notice, which a restored ground sends.
type PlanCopy struct {
	Edition
	Plan []byte `cbor:"3,keyasint"`
	// Proof is the signed slice that named this edition, so the ground need not take the site's word.
	Proof []byte `cbor:"4,keyasint,omitempty"`
	// Revocations are signed KindMembers notices, which name every revocation that the site has heard of.
	Revocations [][]byte `cbor:"520,keyasint,omitempty"`
	// Asked is the body of the KindPlanWanted notice that this answers, by which the ground knows that Revocations is fresh.
	Asked []byte `cbor:"521,keyasint,omitempty"`
	// Statements are all that the site knows of anyone's keys. They prove themselves.
	Statements []signing.Statement `cbor:"610,keyasint,omitempty"`
}

// Holds is what an inventory says of its site's share. The members' version is the inventory's Charter.
type Holds struct {
	_             struct{} `cbor:",toarray"`
	Members, Plan digest.Short
	PlanVersion   uint64
}

// Charters reports whether a notice of this kind has members in it. It may be signed with a key that only it vouches for.
func (k Kind) Charters() bool { return k == KindCharter || k == KindMembers }

// HasEdition reports whether the body of a notice of this kind can be read as an Edition.
func (k Kind) HasEdition() bool { return k == KindMembers || k == KindPlan || k == KindPlanCopy }
