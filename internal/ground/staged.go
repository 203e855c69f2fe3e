package ground

import (
	"time"

	"lodestar/api"
)

// stagedSlack is how long ago a staged time may be, as after a slow upload.
const stagedSlack = time.Hour

// checkStaged refuses a time that is long past. It is a slip in the date or the zone, and the generation would begin at once.
func (g *Ground) checkStaged(submission api.Submission) *api.Error {
	now := g.config.Node.Now()
	if submission.NotBefore.IsZero() || now.Sub(submission.NotBefore) < stagedSlack {
		return nil
	}
	return api.Errorf(api.Invalid, "the time to begin, %s, is past: it is now %s; give a later one, or none to begin at once",
		submission.NotBefore.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
}
