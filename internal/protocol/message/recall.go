package message

import (
	"fmt"

	"lodestar/internal/dtn/span"
)

// A site that has lost the newest crate of a box, from which an app is restored, asks the ground for it. Its Recall
// travels in a waybill, and the patch comes back in receipts, one part in each of RecallSlots slots. Both kinds stand,
// so each new leader at either end is given the last of them, and neither end stores anything else of the exchange.

const (
	// ByRecall is the key of the waybill that has a Recall.
	ByRecall = "back"
	// RecallSlots bounds the parts that are under way. A part's slot is its index, modulo this.
	RecallSlots = 64
)

// Recall is what a site lacks, and what it has of that.
type Recall struct {
	// Wanted has, for each box, the least Order and Generation that will do.
	Wanted   []CrateMark `cbor:"1,keyasint,omitempty"`
	Arriving []Arriving  `cbor:"2,keyasint,omitempty"`
	// Filled are the slots in which the site has seen a part last. The ground empties those that it has no use for.
	Filled span.Runs `cbor:"3,keyasint,omitempty"`
}

// RecallKey is that of the receipt in a slot.
func RecallKey(slot int) string { return fmt.Sprint(ByRecall, "/", slot) }

// ParseRecallKey is false for the key of any other receipt.
func ParseRecallKey(key string) (slot int, ok bool) {
	_, err := fmt.Sscanf(key, ByRecall+"/%d", &slot)
	return slot, err == nil && uint(slot) < RecallSlots
}
