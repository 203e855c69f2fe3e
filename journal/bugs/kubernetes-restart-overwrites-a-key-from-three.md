# A restart overwrote a key that the chart's Job had written under 3.0

**Found by** a reader of [an earlier fix](kubernetes-restart-empties-what-a-job-filled.md). After the site's upgrade, `restart` put back a placeholder that was not empty.

**Cause.** Only the values that were noted during a rollout stayed, and 3.0 notes none.

**Fix.** 3.0 writes the inventory at the end of each rollout, and the API server keeps the time of each manager's last write. So a value that is no newer than 3.0's last write of the inventory counts as a Job's, if the release has Jobs. The inventory keeps that time as `unnotedUntil`.

**Cost.** A change by hand from before that time stays too. The server has one time for all of a manager's fields in an object. So a Job's value is taken for a change by hand if a manager of the same name wrote to that object later, still under 3.0.

**Test.** `TestWhatJobsAndAppsHaveWritten/unnoted`.
