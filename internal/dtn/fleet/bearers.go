package fleet

import (
	"slices"

	"lodestar/internal/dtn/contact"
)

// Counted reports whether bytes between two sites may be paid for, or come out of a budget.
func (f *Fleet) Counted(from, to *Site) bool {
	return from == nil || to == nil || f.Plan.Metered(from.Node, to.Node) ||
		slices.ContainsFunc(f.Plan.Bearers(from.Node, to.Node), func(b contact.Bearer) bool { return b.Paid() || b.Budget.Bytes > 0 })
}
