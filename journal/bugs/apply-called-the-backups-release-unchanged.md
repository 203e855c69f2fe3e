# `apply` called the backup's release unchanged

**Showed** to a tester of restores. A reverted commit was not sent, and the bad release ran on.

**Cause.** The files were compared with a ledger that could not yet know of later generations.

**Fix.** In part. `apply` names each cluster that has not reported since, and says to apply again. To send every app instead would run every hook and job of the fleet again.

**Cost.** A pipeline that reads only exit codes is still misled, until its next `apply`.

**Test.** `TestApplyCallsNoAppUnchangedWithoutAWordUntilItsClusterHasReported`.
