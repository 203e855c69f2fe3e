package ledger

import (
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
)

// A backup that is restored under a clock which is behind that of a vouching since gets a
// lower epoch than the sites have heard. They take its notices for old ones, and its numbers
// may have been used. A ground that another has replaced sees just the same, so only an
// admin may have it pass that epoch.

// noticeLaterEpoch returns the least number that a ground may have used, of which a report is the first to tell.
func (u *update) noticeLaterEpoch(site *Site, report message.Report) uint64 {
	if report.Heard <= max(u.meta.Reformed, u.meta.NewerGround, replica.FirstEpoch) || report.Heard > believable {
		return 0
	}
	if u.Passing() == 0 {
		u.meta.Outnumbered = 0
		if site.Moment == nil { // one that has heard this ground first shows that the other is truly the later
			u.meta.Outnumbered = u.meta.Reformed
		}
	}
	u.meta.NewerGround = report.Heard
	return report.Heard
}

// Passing is the epoch with which this ground would pass a later one that a cluster has heard, or zero if none has.
func (l *Ledger) Passing() uint64 {
	if l.meta.NewerGround <= l.meta.Reformed {
		return 0
	}
	return l.meta.NewerGround + generationJump // its charters were numbered from its epoch too
}
