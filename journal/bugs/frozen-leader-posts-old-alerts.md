# A leader that woke from a freeze posted alerts that had ended

**Found** by the fourth tester of the clients (find 12), on real processes. A webhook's last word on two alerts was that they had begun.

**Cause.** The leader read 32 events at a time, and posted them all before it looked again.

**Fix.** Before each post it catches up with the group, and takes the oldest event only if it still leads. A post that is under way as it freezes may still come late, under its first id: nothing can call that back.

**Cost.** A round trip to the group and a log entry for each event, where one entry served up to 32. It was not measured.

**Test.** `TestALeaderThatWakesFromAFreezePostsNoOldAlerts`.
