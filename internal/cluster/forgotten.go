package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// hearOfForgotten takes a receipt's list of the generations whose releases will not come.
// A new leader is sent it again, with its own term.
func (c *Controller) hearOfForgotten(receipt message.Receipt) {
	if receipt.Epoch != c.office.Fence.Epoch {
		return
	}
	if c.forgotten = receipt.Forgotten; len(c.forgotten) > 0 {
		c.touchAll()
	}
}

// failForgotten fails a generation whose release neither the ground nor the site has.
// Only the ground can tell that from one that is still on its way.
func (c *Controller) failForgotten(a *tracked) bool {
	r := a.Record
	if slices.Contains(c.forgotten, r.Generation) && c.holdings.absent(r.Version.Release) {
		c.change(a, func(r *app.Record) {
			r.Fail(message.Untried, "the cluster has lost its release, and the ground has lost the generation; deploy it again", c.now())
		})
	}
	return a.committing
}

// absent reports whether the last try to copy a release found it on no member in reach.
func (h *holdings) absent(release digest.Sum) bool {
	job := h.copies[release]
	return job != nil && job.absent && !slices.Contains(h.held, release.Short())
}
