package turn

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Tickets has the successes that each other cluster has told of.
type Tickets map[contact.Node][]message.Ticket

// Paused reports whether an intent awaits its resumption or its wave. shut is known.App.Shut. An old log or a
// relay can bring back a copy from before its pause. The report then has the ground send its own again.
func (t Tickets) Paused(r *app.Record, shut known.Revision, intent message.Intent, reached func(when int64) bool) bool {
	outdated := intent.Generation == shut.Generation && intent.Revision < shut.Revision
	return outdated || intent.Paused && !t.open(r, shut, intent, reached)
}

// open reports whether the clusters of the earlier waves let a paused intent begin.
func (t Tickets) open(r *app.Record, shut known.Revision, intent message.Intent, reached func(when int64) bool) bool {
	silent := func(canary contact.Node) bool { return !slices.Contains(t[canary], intent.Wave.Ticket) }
	// A relay may replay a gate that a pause has shut, once the log or every disk has been lost.
	replayed := known.Revision{Generation: intent.Generation, Revision: intent.Revision}.Compare(shut) < 0 || intent.Generation <= r.Floor.Generation
	if len(intent.Wave.Gate) == 0 || replayed || slices.ContainsFunc(intent.Wave.Gate, silent) {
		return false
	}
	// Only a deploy that is staged for later leaves an older wave to open.
	supersedes := func(w message.Intent) bool {
		return w.Generation > intent.Generation && !intent.IsFollowedBy(w) && (w.Paused || reached(w.NotBefore))
	}
	return !r.TakesBack(intent.Generation) && !slices.ContainsFunc(r.Waiting, supersedes)
}
