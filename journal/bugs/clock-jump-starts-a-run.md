# A change of leader started a scheduled job under a wrong clock

**Found by** the tester of the operator's tools, on real processes. It was brought in by the fix that lets the ground refute a cluster's clock. With clocks a day ahead, a restart of the leader ran a daily job at once.

**Cause.** Each leader learns the correction anew, so the cluster's time jumps by the whole error, and back. The job took a jump forward for missed times.

**Fix.** The app's record has the leader's correction when the schedule last settled or ran. If the correction has since risen by over an hour, the schedule counts only from the jump.

**Cost.** A time that was really missed just before such a jump is not made up for. Until the ground has answered a new leader, runs follow its wrong clock.

**Test.** `TestAJumpBetweenAWrongClockAndTheGroundsStartsNoRun`.
