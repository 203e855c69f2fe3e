package cluster

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/place"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// hearOfForgotten takes a receipt's word on the generations whose releases will not come, and on those
// that have succeeded before. A new leader is sent it again, with its own term.
func (c *Controller) hearOfForgotten(receipt message.Receipt) {
	if receipt.Epoch != c.office.Fence.Epoch {
		return
	}
	c.forgotten, c.succeeded = receipt.Forgotten, receipt.Succeeded
	if len(c.forgotten)+len(c.succeeded) > 0 {
		c.touchAll()
	}
}

// succeededBefore reports whether the generation that is rolling out has succeeded here once, before the cluster lost
// its record. It is not judged again: with no loss, an instance that failed now would leave it running, and degraded.
// One that had failed does not come here, since advance fails it as it begins.
func (c *Controller) succeededBefore(a *tracked) bool {
	r := a.Record
	marked := func(state message.State) bool {
		return slices.ContainsFunc(c.present(a), func(s *place.Slot) bool {
			return s.Settled.Generation == r.Generation && s.Settled.Intent == r.Intent && s.Settled.State == state
		})
	}
	groundSaysSo := r.Generation <= r.Floor.Settled || r.Generation == c.succeeded[r.App]
	return groundSaysSo || marked(message.Running) && !marked(message.Failed)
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
