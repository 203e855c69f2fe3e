# A change of leader started a scheduled job under a wrong clock

**Found by** the tester of the operator's tools, on real processes. It was brought in by the fix that lets the ground refute a cluster's clock. With clocks a day ahead, a restart of the leader ran a daily job at once.

**Cause.** Each leader learns the correction anew, so the cluster's time jumps by the whole error, and back. The job took a jump forward for missed times.

**Fix.** The app's record has the leader's correction when the schedule last settled or ran. If the correction has since risen by over an hour, a time from before the jump counts only once it would have come without it. At first it did not count at all, and a tester found that a clock which had been set right then ended all making up until the next run.

**Cost.** Until the next run, one that was really missed may be made up for late, by at most the jump. Until the ground has answered a new leader, runs follow its wrong clock.

**Tests.** `TestAJumpBetweenAWrongClockAndTheGroundsStartsNoRun`, `TestAMissedRunIsMadeUpForAfterAFastClockHasBeenSetRight`.
