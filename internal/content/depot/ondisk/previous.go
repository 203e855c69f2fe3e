package ondisk

import (
	"cmp"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/version"
)

// formatFor asks for format 4 only at the effort that gains by it, since a builder of release 3.1 cannot make it.
func formatFor(order depot.Order) version.Number {
	if order.Effort == depot.Rough {
		return order.Format
	}
	return min(cmp.Or(order.Format, version.Newest), version.Third)
}
