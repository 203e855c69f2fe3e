package message

import (
	"cmp"
	"fmt"
	"strings"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/spec"
)

// A crate is a release that travels the other way: some files that one machine took from
// one box of an app's outbox. Its patch goes to the ground in parts. The cluster's Waybill
// lists the crates that are under way, and the ground's CrateReceipt answers that.

// Box names one folder of an app's outbox.
type Box struct {
	_         struct{} `cbor:",toarray"`
	App, Name string
}

// ParseBox reads what String writes.
func ParseBox(text string) (Box, error) {
	app, name, _ := strings.Cut(text, "/")
	if spec.CheckAppName(app) != nil || spec.CheckAppName(name) != nil {
		return Box{}, fmt.Errorf("%q is not an app and one of its boxes, such as backup/dumps", text)
	}
	return Box{App: app, Name: name}, nil
}

func (b Box) String() string { return b.App + "/" + b.Name }

// Compare orders boxes by app, and then by name.
func (b Box) Compare(other Box) int {
	return cmp.Or(cmp.Compare(b.App, other.App), cmp.Compare(b.Name, other.Name))
}

// Crate is a crate's label. It is stored in the crate, so whoever has the bytes needs no other record.
type Crate struct {
	// Release is the crate's id. The stored label cannot hold that.
	Release digest.Sum `cbor:"1,keyasint,omitzero"`
	Box     Box        `cbor:"2,keyasint"`
	Terms   spec.Box   `cbor:"3,keyasint,omitzero"`
	// Generation is the app's latest to have started on Machine.
	Generation uint64 `cbor:"4,keyasint,omitempty"`
	Machine    int    `cbor:"5,keyasint,omitempty"`
	// Taken is in Unix seconds, by the cluster's clock. Order is about when its newest file was put in its folder,
	// in milliseconds, and is above that of the files that came before on its machine. Its oldest file came Span before that.
	Taken int64 `cbor:"6,keyasint,omitempty"`
	Order int64 `cbor:"7,keyasint,omitempty"`
	Span  int64 `cbor:"470,keyasint,omitempty"`
	Files int   `cbor:"8,keyasint,omitempty"`
	Bytes int64 `cbor:"9,keyasint,omitempty"`
}

// Compare orders the crates of a box, oldest first.
func (c Crate) Compare(other Crate) int {
	return cmp.Or(cmp.Compare(c.Order, other.Order), c.Release.Compare(other.Release))
}

// CrateMark is what is remembered of a box's newest crate, in case that is lost. Its fields are the Crate's.
type CrateMark struct {
	_          struct{} `cbor:",toarray"`
	Box        Box
	Generation uint64
	Order      int64
}

// OtherBoxes stands in a CrateMark for all that an Epoch has no room to list. None of those had a later crate.
var OtherBoxes Box

// Mark is the crate's.
func (c Crate) Mark() CrateMark {
	return CrateMark{Box: c.Box, Generation: c.Generation, Order: c.Order}
}

// Compare orders the marks of a box, oldest first.
func (m CrateMark) Compare(other CrateMark) int {
	return cmp.Or(cmp.Compare(m.Order, other.Order), cmp.Compare(m.Generation, other.Generation))
}

// CratePatch names a patch that leads to a crate.
type CratePatch struct {
	_     struct{} `cbor:",toarray"`
	Crate digest.Sum
	// Base is an earlier crate of the same cluster, or 0.
	Base digest.Short
	ID   digest.Short
	// Size is the patch's, and Bytes the crate's.
	Size, Bytes int64
}

// PartsOfPiece is how many parts make up a piece.
const PartsOfPiece = PieceSize / PartSize

// Parts counts those that the patch travels in.
func (p CratePatch) Parts() int { return int((p.Size + PartSize - 1) / PartSize) }

// PartLen is the length of one.
func (p CratePatch) PartLen(index int) int { return int(min(PartSize, p.Size-int64(index)*PartSize)) }

// CratePart is the body of a KindPart notice that has a CrateKey.
type CratePart struct {
	Patch CratePatch `cbor:"1,keyasint"`
	Index int        `cbor:"2,keyasint,omitempty"`
	Data  []byte     `cbor:"3,keyasint"`
}

const cratePrefix = "crate/"

// CrateKey is the Slot.Key of a CratePart. It tells relays what they need: its priority, and its size.
func CrateKey(priority Priority, patch CratePatch, index int) string {
	return fmt.Sprintf("%s%d/%d/%x/%d", cratePrefix, priority, patch.PartLen(index), uint64(patch.ID), index)
}

// ParseCrateKey is false for the key of any other part.
func ParseCrateKey(key string) (priority Priority, bytes int, ok bool) {
	rest, ok := strings.CutPrefix(key, cratePrefix)
	if !ok {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(rest, "%d/%d/", (*uint8)(&priority), &bytes)
	return priority, bytes, err == nil && (priority == Routine || priority == Bulk) && uint(bytes) <= PartSize
}

// The keys of a cluster's waybills, and of the receipts that answer them.
const (
	ByLink = ""
	ByHand = "carried"
)

// MostBilled bounds the crates of one waybill.
const MostBilled = 1 << 14

// Waybill lists the crates that a cluster has sent, and has no receipt for.
type Waybill struct {
	Crates []digest.Short `cbor:"1,keyasint,omitempty"`
	// Round rises when an answer is overdue, so that both notices are news to every hop.
	Round uint32 `cbor:"2,keyasint,omitempty"`
	// Carried has the whole ids of those on carried media, since nothing else there is signed.
	Carried []digest.Sum `cbor:"3,keyasint,omitempty"`
	// Recall is in the waybill with the key ByRecall, which lists no crates.
	Recall *Recall `cbor:"1020,keyasint,omitempty"`
}

// CrateReceipt says what has come of a waybill's crates.
type CrateReceipt struct {
	// Home are whole and synced on two replicas, and in the ledger.
	Home     []digest.Short `cbor:"1,keyasint,omitempty"`
	Arriving []Arriving     `cbor:"2,keyasint,omitempty"`
	// Rejected are patches that will never apply, as when their base is gone.
	Rejected []digest.Short `cbor:"3,keyasint,omitempty"`
	Round    uint32         `cbor:"4,keyasint,omitempty"`
	// NoRoom is set while the ground is short of disk.
	NoRoom bool `cbor:"5,keyasint,omitempty"`
	// Recorded are in the ledger, but not Home, since the ground's leader lacks their bytes.
	Recorded []digest.Short `cbor:"471,keyasint,omitempty"`
	// Part is in a receipt with a RecallKey, unless that slot is empty.
	Part *CratePart `cbor:"1020,keyasint,omitempty"`
}

// Arriving is the parts that the ground's leader has of a patch.
type Arriving struct {
	_     struct{} `cbor:",toarray"`
	Patch digest.Short
	Parts span.Runs
}

// BoxStatus is a box in a report. One in which nothing waits and nothing is wrong is left out.
type BoxStatus struct {
	Box   Box      `cbor:"1,keyasint"`
	Terms spec.Box `cbor:"2,keyasint,omitzero"`
	// Files and Bytes have been taken, and are not known to be home. Oldest and Newest are Crate.Taken.
	Files  int   `cbor:"3,keyasint,omitempty"`
	Bytes  int64 `cbor:"4,keyasint,omitempty"`
	Oldest int64 `cbor:"5,keyasint,omitempty"`
	Newest int64 `cbor:"6,keyasint,omitempty"`
	// Ends are their first and last crates, so that the ground can tell when the report is out of date.
	Ends [2]digest.Short `cbor:"11,keyasint,omitzero"`
	// Unsent is about how many bytes of their patches have yet to leave the cluster.
	Unsent int64 `cbor:"7,keyasint,omitempty"`
	// Daily is about how many bytes of patches were added in the last day, once some have waited that long.
	Daily int64 `cbor:"8,keyasint,omitempty"`
	// Refused counts the files that stay in the app's folders for want of room.
	Refused int    `cbor:"9,keyasint,omitempty"`
	Problem string `cbor:"10,keyasint,omitempty"`
}

// Dumps is what the ground knows of the files that an app's restore may load. A site forgets that while it runs release 3.0.
type Dumps struct {
	// PurgedAt is when Intent.Purged ended, as in a Floor.
	PurgedAt int64 `cbor:"1,keyasint,omitempty"`
	// Newest is the box's, if the site has lost its record.
	Newest CrateMark `cbor:"2,keyasint,omitzero"`
}
