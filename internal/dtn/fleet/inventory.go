package fleet

import (
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// clockDoubt is how far ahead of this node a believable clock may be.
const clockDoubt = 10 * time.Minute

// Inventory is all that a relay or a cluster holds. Each one stands alone, so one
// mechanism mends lost signals, damage, eviction, and old or empty disks.
type Inventory struct {
	Incarnation uint32 `cbor:"1,keyasint"`
	// At is in Unix milliseconds. A wrong time costs a resend, or delays one.
	At      int64  `cbor:"2,keyasint"`
	Charter uint64 `cbor:"3,keyasint,omitempty"`
	// Shipment is the newest that a cluster has seen. Holdings lists all its
	// patches, even those of which nothing has arrived.
	Shipment message.Stamp `cbor:"4,keyasint,omitzero"`
	Holdings []Holding     `cbor:"5,keyasint,omitempty"`
	// Rejected patches arrived whole, and did not apply.
	Rejected []digest.Short `cbor:"6,keyasint,omitempty"`
	Custody  int64          `cbor:"7,keyasint,omitempty"`
	Cached   int64          `cbor:"8,keyasint,omitempty"`
	// Signals are for senders that the site has no link back to.
	Signals map[contact.Node][]byte `cbor:"9,keyasint,omitempty"`
	// Reserved is the storage that a relay's program takes, and Status tells of it.
	Reserved int64  `cbor:"20,keyasint,omitempty"`
	Status   []byte `cbor:"21,keyasint,omitempty"`
	// Surveys are of a relay's links that have left the plan, by receiver.
	Surveys map[contact.Node]contact.Survey `cbor:"55,keyasint,omitempty"`
	// Delivered is what a relay knows, or presumes, that clusters have got since their inventories.
	Delivered []Delivered `cbor:"50,keyasint,omitempty"`
	// Failing is, by receiver, since when a relay's link has had nothing accepted, in Unix seconds.
	Failing map[contact.Node]int64 `cbor:"56,keyasint,omitempty"`
	// Parked are the clusters for which a relay keeps only its ParkedShare.
	Parked []contact.Node `cbor:"57,keyasint,omitempty"`
	// Weather is, by sender, the loss on the links that are worse than senders assume.
	Weather map[contact.Node]link.Weather `cbor:"58,keyasint,omitempty"`
	// Asked is the steady clock of a cluster that doubts its own time, and wants the ground's.
	Asked time.Duration `cbor:"59,keyasint,omitempty"`
	// Share is missing if the site takes the whole charter.
	Share     message.Holds `cbor:"240,keyasint,omitzero"`
	Strangers []Stranger    `cbor:"241,keyasint,omitempty"`
	// Ways are, by receiver, a relay's bearers, and its short links that do not answer.
	Ways map[contact.Node][]link.Way `cbor:"230,keyasint,omitempty"`
	// Wanted is the site's SumOfWanted. It is left out if Holdings has only what its shipment asks for.
	Wanted digest.Short `cbor:"520,keyasint,omitempty"`
}

// Holding is one patch's pieces at a site.
type Holding struct {
	_      struct{} `cbor:",toarray"`
	Patch  digest.Short
	Pieces span.Runs
	Owed   []OwedRuns
}

// OwedRuns is the pieces in custody for one cluster.
type OwedRuns struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Pieces  span.Runs
}

// Follows reports whether s is newer than an inventory of another incarnation.
func (s *Inventory) Follows(known *Inventory, now time.Time) bool {
	believable := now.Add(clockDoubt).UnixMilli()
	return s.At <= believable && (s.At > known.At || known.At > believable)
}
