# A paused generation began from a log that was older than its pause

**Found by** drawn seed 61000191. The cluster had shown the generation as paused. One controller died and another lost its state, so the third's old log was all that was left.

**Cause.** The keepers remembered a pause only if it had shut a wave's gate. Any other was in the log alone.

**Fix.** They remember the newest paused intent of each app, and no copy of it with an earlier revision begins.

**Cost.** One write by the keepers for each pause. A wave that a paused generation follows is then opened by the ground, and not by its canaries.

**Test.** The saved case 61000191, which fails without the fix.
