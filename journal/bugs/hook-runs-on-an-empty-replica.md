# A migration ran on a new, empty replica

**Found by** the tester of the core, on real processes. A deploy with a hook raised a stateful app from one replica to two, while the first one's agent restarted. The hook ran on the new replica, and the release then started on data that had not been migrated.

**Cause.** The hook went to a machine with data only if one was in reach. A test for the fix showed that data which had been set aside counted too.

**Fix.** If no home in reach has data, the hook waits for any other that may have, and status names it. Data that was set aside counts as none.

**Cost.** The generation waits until that machine is back or retired.

**Tests.** `TestAHookWaitsForTheOnlyReplicaThatHasData`, `TestAHookTakesNoDataThatWasSetAsideForTheApps`.
