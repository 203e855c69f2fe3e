package ledger

import (
	"slices"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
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

// HasGoodUpgrade reads a stopped replica's KV, and reports whether the ground has one.
func HasGoodUpgrade(kv disk.Reader) bool {
	data, _ := replica.Peek(kv, Tag, pairPrefix+spec.GroundName+"/"+spec.SelfApp)
	pair, _ := wire.DecodeOwn[Pair](data) // the ledger says why it cannot be read
	for _, step := range slices.Backward(pair.Steps) {
		if state := step.Outcome.State; state == message.Running || state == message.Removed {
			return state == message.Running
		}
	}
	return false
}
