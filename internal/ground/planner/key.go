package planner

import (
	"cmp"
	"encoding/hex"
	"strconv"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/protocol/wire"
)

// keyOf names what an order asks for. Orders that differ only in effort share it.
func keyOf(order depot.Order) string {
	sum := digest.Of(wire.Encode(&struct {
		_            struct{} `cbor:",toarray"`
		Target, Base []byte
		Others       []digest.Sum
		Repair       []uint32
		Plain        bool
	}{Target: order.Target[:], Base: order.Base[:], Others: order.Others, Repair: order.Repair, Plain: order.Plain}))
	key := hex.EncodeToString(sum[:16])
	if order.KeyFor != nil {
		key += "e"
	}
	if format := formatOf(order); format != 0 {
		key += "v" + strconv.Itoa(int(format))
	}
	return key
}

// formatOf is what a cluster must read to apply an order's patch, or zero if every cluster can.
func formatOf(order depot.Order) version.Number {
	if order.Plain || len(order.Repair) > 0 || order.Format == version.First {
		return 0
	}
	return cmp.Or(order.Format, version.Newest)
}
