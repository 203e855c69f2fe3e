# A change of leader started a scheduled job under a wrong clock

**Found by** the tester of the operator's tools, on real processes. It was brought in by the fix that lets the ground refute a cluster's clock. With clocks a day ahead, a restart of the leader ran a daily job at once.

**Cause.** Each leader learns the correction anew, so the cluster's time jumps by the whole error, and back. The job took a jump forward for missed times.

**Fix.** The app's record has the leader's correction when the schedule last settled or ran. If the correction has since risen by over an hour, a time from before the jump counts only once it would have come without it. At first it did not count at all, and a tester found that a clock which had been set right then ended all making up until the next run.

**Cost.** Until the next run, one that was really missed may be made up for late, by at most the jump. Until the ground has answered a new leader, runs follow its wrong clock.

**Tests.** `TestAJumpBetweenAWrongClockAndTheGroundsStartsNoRun`, `TestAMissedRunIsMadeUpForAfterAFastClockHasBeenSetRight`.

## A missed run was made up for late, or never

**Found by** the author of that fix, as its cost. It was then shown on real processes. The correction also rises when the leader's own clock changes and the cluster's time does not jump at all. After a power cut that reset the clocks to 1970, a missed run would have waited over fifty years, and so was left to the next.

**Fix.** The record also says whether another node's clock agreed with the cluster's time. If one did then and one does now, nothing has jumped, and the run is made up for within the hour. A relay that agrees with a wrong clock gains nothing new: it could already keep that from being refuted.

**Cost.** One field in the app's record. A run may be made once too often if a cluster and its neighbour were both slow, and are then both set right.

**Tests.** `TestAMissedRunIsMadeUpForOnceOthersAgreeOnTheTime`, `TestOnlyATimeThatAnotherNodeHasShownIsSeconded`.

**Still open, until the leader hears a neighbour** (`TestKnownBugOutOfContactAClockThatWasSetRightDelaysAMissedRun`). Take a clock that was a day fast, and a leader that starts and reads a day and an hour more than the record's time. Either an hour has passed and the clock is still fast, or it was set right and 25 hours have passed. The leader has the same disk and the same reading in both, so any rule starts a needless run in the first or delays one in the second. It delays.
