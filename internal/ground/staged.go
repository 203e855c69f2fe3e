package ground

import (
	"time"

	"lodestar/api"
)

// stagedSlack is how long ago a staged time may be, as after a slow upload.
const stagedSlack = time.Hour

func isLongPast(staged, now time.Time) bool {
	return !staged.IsZero() && now.Sub(staged) >= stagedSlack
}

// doubtStaged sends the caller on to another replica if a time is long past here, but not by the caller's clock.
// Either may be wrong. A refusal would bind every retry, and a generation that was saved could begin at once.
func (g *Ground) doubtStaged(caller api.Caller, submission api.Submission) *api.Error {
	now := g.config.Node.Now()
	theirs := now.Add(caller.Ahead)
	if !isLongPast(submission.NotBefore, now) || isLongPast(submission.NotBefore, theirs) {
		return nil
	}
	return api.Errorf(api.Unavailable, "the time to begin is past by this replica's clock, %s, but not by yours, %s; set the wrong one right",
		now.UTC().Format(time.RFC3339), theirs.UTC().Format(time.RFC3339))
}

// checkStaged refuses a time that is long past. It is a slip in the date or the zone, and the generation would begin at once.
func (g *Ground) checkStaged(submission api.Submission) *api.Error {
	now := g.config.Node.Now()
	if !isLongPast(submission.NotBefore, now) {
		return nil
	}
	return api.Errorf(api.Invalid, "the time to begin, %s, is past: it is now %s; give a later one, or none to begin at once",
		submission.NotBefore.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}
