package cluster

import (
	"fmt"

	"lodestar/internal/protocol/message"
)

// spareJob is for a generation that has just begun. A rollback of one that never began
// here has nothing to undo, so it does not run an earlier job a second time.
func (r *record) spareJob(before record, intent message.Intent, now int64) {
	if r.Phase != hooking || !r.Version.Spec.Job || intent.Undoes <= before.Generation || intent.Origin > before.Generation {
		return
	}
	switch current := r.Version.ID == idOf(before.Version); {
	case r.Version.ID == idOf(before.Good), current && before.Phase == rolling:
		r.settle(running, now)
	case current && before.Phase == hooking: // its run has yet to start
	default:
		r.fail(fmt.Sprintf("the job of generation %d did not succeed here; deploy it to run it again", intent.Origin), now)
	}
}
