package ledger

import (
	"fmt"
	"iter"
	"slices"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/signing"
)

const rollPrefix = "roll/" // NODE

// Roll is what has been stated of one site's keys. Each site has a record of its own, so a node that joins rewrites no other's.
type Roll struct {
	Node contact.Node `cbor:"1,keyasint"`
	// Revision counts the changes.
	Revision   uint64              `cbor:"2,keyasint"`
	Statements []signing.Statement `cbor:"3,keyasint"`
	// Keys follow from those. They spare a reader the signatures.
	Keys []RollKey `cbor:"4,keyasint,omitempty"`
	// Fragile is set unless signing.Roll.OutlastsAWipe.
	Fragile bool `cbor:"5,keyasint,omitempty"`
}

// RollKey is a signing.Entry.
type RollKey struct {
	Grant   signing.Grant `cbor:"1,keyasint"`
	Good    bool          `cbor:"2,keyasint,omitempty"`
	Revoked bool          `cbor:"3,keyasint,omitempty"`
	// Since is when the ground first had it, in Unix seconds.
	Since int64 `cbor:"4,keyasint,omitempty"`
}

// Filing replaces some rolls. The signatures are checked off the loop, so it takes effect only if what they were checked against still stands.
type Filing struct {
	// Revision is the fleet's, and Ground that of the ground's roll.
	Revision uint64 `cbor:"1,keyasint"`
	Ground   uint64 `cbor:"2,keyasint,omitempty"`
	// Rolls each have the Revision after the stored one.
	Rolls   []Roll        `cbor:"3,keyasint,omitempty"`
	Summary string        `cbor:"4,keyasint,omitempty"`
	Told    api.Amendment `cbor:"5,keyasint,omitzero"`
}

func rollKey(node contact.Node) string { return fmt.Sprintf("%s%08x", rollPrefix, uint64(node)) }

// RollOf is a site's, which may be empty.
func RollOf(l *Ledger, node contact.Node) Roll {
	roll, _ := get[Roll](l.state, rollKey(node))
	roll.Node = node
	return roll
}

// Rolls yields all that are not empty, also those of sites that have left the fleet.
func Rolls(l *Ledger) iter.Seq[Roll] { return scan[Roll](l.state, rollPrefix, "") }

func isOvertaken(l *Ledger, filing Filing) bool {
	return filing.Revision != l.fleet.Revision || filing.Ground != RollOf(l, l.fleet.Spec.Ground.Node).Revision ||
		slices.ContainsFunc(filing.Rolls, func(roll Roll) bool { return roll.Revision != RollOf(l, roll.Node).Revision+1 })
}

func fileRolls(u *update, filing Filing) *api.Error {
	if isOvertaken(u.Ledger, filing) {
		return errAmendmentOvertaken
	}
	putRolls(u, filing)
	return nil
}

func putRolls(u *update, filing Filing) {
	for _, roll := range filing.Rolls {
		u.put(rollKey(roll.Node), roll)
		if name := u.fleet.Name(roll.Node); u.sites[name] != nil {
			u.note(Change{Cluster: name, Heard: true})
		} else {
			u.note(Change{Heard: true})
		}
	}
}
