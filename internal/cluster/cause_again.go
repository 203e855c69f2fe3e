package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// withCause repeats why a generation failed, for a ground that was vouched for and may have lost the outcome that it confirmed.
// Beside missing replicas, the ground would take the note for their cause.
func (c *Controller) withCause(status message.AppStatus, r *app.Record) message.AppStatus {
	untold := status.State == message.Failed && status.Note == "" && len(status.Outcomes) == 0
	if untold && c.heard > replica.FirstEpoch && status.Healthy >= status.Replicas {
		status.Note = r.Note
	}
	return status
}
