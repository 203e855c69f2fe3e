# A rollback skipped a Job whose work had been pruned

**Showed** to a tester of the fixes. It came from the fix that repeats no expired Job.

**Cause.** The note of its run outlived its pruning.

**Fix.** That goes once a version without the Job is the last good one.

**Cost.** None.

**Test.** `TestWhatJobsAndAppsHaveWritten`.
