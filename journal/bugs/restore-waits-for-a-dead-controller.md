# A restore waits for a dead controller after a new epoch

**Found by** drawn seed 7700233. One of three controllers died for good, and a second one's log was then damaged.

**Cause.** A new epoch may mean that a disk has gone back, so no controller counts as having every crate until it has heard both others. A controller that runs no machine cannot be retired.

**Fix.** None yet. The wait is safe, and replacing the computer ends it, as status now says. A person should also be able to accept the dump that is there.

**Tests.** `TestKnownBugARestoreGoesOnWithoutADeadControllerAfterANewEpoch`.
