# A group took back what a later app still needed

**Found by** a tester of the core, on real processes and with no fault. It took a failed deploy of that later app first.

**Cause.** Only the needs of its newest generation were known, and those were ignored once it had failed.

**Fix.** Its record keeps each need that it has awaited, and since which deploy.

**Cost.** A few bytes for each need, in the log and with the keepers.

**Tests.** `TestAGroupsRevertSparesWhatAnAppThatHasGoneBackStillNeeds`.
