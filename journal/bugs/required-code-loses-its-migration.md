# A later commit took its migration from required code that still waited

**Found by** a tester of the core, on real processes and with no fault. After a `git revert`, the code started without the migration. After a prune, it waited for good.

**Cause.** The later generation superseded the migration, although the code could not be skipped.

**Fix.** If a change replaces that code too, and would leave its need unmet, the ground makes the waiting migration required. A prune also waits for required generations that need the app.

**Cost.** A migration runs although a later commit has reverted it. Give `--abandon` to skip both.

**Tests.** `TestACommitSkipsNothingThatRequiredCodeStillNeeds`, `TestAPrunedAppOutlastsItsPrunedUsersAndRequiredOnes`.
