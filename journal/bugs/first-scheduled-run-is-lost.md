# A job's first scheduled run could be lost

**Showed** in a test: a daily job whose first time fell in a power cut did not run until the next day, although one run makes up for any that were missed.

**Cause.** Before its first run, a job counted from when the present leader first looked at it, which was only in memory.

**Fix.** The app's record holds when the schedule came into force.

**Cost.** One field in the record. If every controller's disk is lost before the first run, the count still begins anew.

**Test.** `TestAJobsFirstRunIsMadeUpForAfterAPowerCut`.

A review found that a leader which died as a job settled left an earlier generation's time on record, so a job that had been removed and deployed again ran at once. The time now counts only for its own generation (`TestAJobMakesUpForNoTimeThatPassedWhileItWasRemoved`).
