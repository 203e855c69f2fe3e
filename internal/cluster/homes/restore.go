package homes

import (
	"fmt"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// GiveUpForRestore is Discard for a home that has lost a replica's data and its tags too, as with a new disk, if there is
// a copy to load. Where the tags are left, the data is more likely on a disk that is not mounted, so a person still decides.
func (v View) GiveUpForRestore(copyFor func(spec.Restore) order.Copy) (next known.Homes, loss message.Loss, found bool) {
	// If the target fails, the last good version must not start empty.
	if v.Target == nil || !v.Target.Spec.RestoresUnasked() || v.Good != nil && !v.Good.Spec.RestoresUnasked() {
		return next, loss, false
	}
	for replica, home := range v.homesOf(v.Target) {
		if m := v.machine(home); v.doubtAtHome(replica) != message.DataMissing || m.DataSince != 0 {
			continue
		}
		kept := copyFor(v.Target.Spec.Restore)
		if !kept.Sure || !kept.Exists() {
			break
		}
		next = v.Moved(v.homes())
		next.Written[replica] = 0
		text := fmt.Sprintf("machine %d has lost the data of replica %d, which is restored from %s as of %s",
			home, replica, v.Target.Spec.Restore.From, time.Unix(kept.Taken, 0).UTC().Format(time.RFC3339))
		return next, message.Loss{Kind: message.LostData, App: v.App, Text: text, Occasion: next.Revision}, true
	}
	return next, loss, false
}
