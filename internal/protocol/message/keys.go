package message

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/signing"
)

// KeyNews is the body of a KindKeys notice: the statements that a site has, and its share of the charter lacks.
// Those are its members' grants and handovers, and what its neighbours' hellos have told it.
type KeyNews struct {
	Statements []signing.Statement `cbor:"1,keyasint"`
}

// KeysReceipt is the body of a KindKeysReceipt notice.
type KeysReceipt struct {
	// Body is the sum of the latest KindKeys notice's that the ledger has taken.
	Body digest.Short `cbor:"1,keyasint"`
}
