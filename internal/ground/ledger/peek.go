package ledger

import (
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// CharterKey ends the one key of a KV, besides the replica's own, that CharterIn reads.
const CharterKey = "/" + string(Tag) + "/" + fleetKey

// CharterIn says which fleet the ledger in a stopped replica's KV is for. ok is
// false if it holds none.
func CharterIn(kv disk.Reader) (charter message.Charter, ok bool) {
	data, _ := replica.Peek(kv, Tag, fleetKey)
	fleet, err := wire.Decode[Fleet](data)
	return fleet.Charter, err == nil
}
