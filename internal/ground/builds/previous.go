package builds

import (
	"cmp"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/version"
)

// formatFor spares a builder of release 3.1, which checks nothing and cannot make format 4. A large
// program at the rough effort gains so much by that format that it is better refused, and made by a replica.
func formatFor(order depot.Order, maker *computer) version.Number {
	if maker.address == "" || maker.Checks || order.Effort == depot.Rough {
		return order.Format
	}
	return min(cmp.Or(order.Format, version.Newest), version.Third)
}
