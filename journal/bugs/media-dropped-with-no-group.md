# Media that were imported while the controllers had no group never ran

**Seen.** Once, in the fault profile `alone`, after the new epoch.

**Cause.** A carried intent has the lowest stamp of its term, so any later notice from the ground has a cutoff above it. Only the leader spared what it had yet to deal with. With no leader, the ground's answer to the epoch request made all three drop the intent. The test shows that mechanism; the run itself was not traced.

**Fix.** Every controller keeps a carried notice that it has not dealt with, for 30 days.

**Cost.** Followers keep those few intents longer, and a new leader reads them again, which changes nothing.

**Test.** `TestACarriedNoticeWaitsForALeaderThoughTheGroundSpeaksMeanwhile`.
