package site

import (
	"time"

	"lodestar/internal/cluster/order"
)

// tellStalledAfter is how long, in wall time, a leader tries to take office before the ground is told.
const tellStalledAfter = 30 * time.Second

// reviewStalled has a leader that too few keepers answer tell the ground so. It may not report until they have
// recorded that it leads, and an epoch request waits for RequestEpochAfter, since its answer bars hooks. Meanwhile
// it sends a request with no nonce, which carries its problems and gets no answer.
func (o *Office) reviewStalled() {
	waits := o.Role == order.Leader && !o.Established && o.epochRequest.nonce == 0
	if o.stalled || !waits || o.outOfStep() != "" {
		return
	}
	if !o.CanRecord() && o.passed(o.Began+o.wall(tellStalledAfter)) {
		o.stalled = true
		o.config.Link.Activate(0, 0) // the lowest stamp displaces nothing
		o.config.OnNews()
	}
}

// endStalled gives the links up again.
func (o *Office) endStalled() {
	if o.stalled {
		o.config.Link.Deactivate()
	}
	o.stalled = false
}
