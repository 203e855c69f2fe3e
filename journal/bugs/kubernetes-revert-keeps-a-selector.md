# A revert left a Service selecting the failed version's pods

**Showed** to a tester of the fixes. It came from the fix that keeps what a Job fills in.

**Cause.** The failed hook's selector counted as filled in.

**Fix.** No selector does on the way back.

**Cost.** Any other value that a failed hook changed after its object was applied still stays.

**Test.** `TestWhatJobsAndAppsHaveWritten`.
