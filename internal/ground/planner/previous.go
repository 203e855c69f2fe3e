package planner

import (
	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/version"
)

// joinsParts reports whether an order's clusters read a patch that is cut. Release 3.1 would try each part by itself.
func joinsParts(order depot.Order) bool {
	return order.KeyFor != nil && formatOf(order) >= version.Fourth
}
