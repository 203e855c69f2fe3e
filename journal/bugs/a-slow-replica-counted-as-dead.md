# A slow replica counted as dead, and could leave with the only copy

**Found by** reading.

**Cause.** `replicas replace` checked the copies only if the leaving replica gave its account within three seconds.

**Fix.** One that has a session with either of the others, or had one in the last ten seconds, counts as running, and as having everything.

**Cost.** While a survivor lacks something, a replica that has just died is replaced ten seconds later. One whose API alone hangs must be stopped first.

**Test.** `TestAReplicaThatIsOnlySlowStaysWhileAnotherLacksARelease`.
