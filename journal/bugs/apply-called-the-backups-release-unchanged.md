# `apply` called the backup's release unchanged

**Showed** to a tester of restores. A reverted commit was not sent, and the bad release ran on.

**Cause.** The files were compared with a ledger that could not yet know of later generations. `wait` then took the backup's success for an answer.

**Fix.** `apply` saves what differs, and exits with 3 if it has left an app alone on a cluster that has not reported since. A `wait` for the newest generation fails where a lost one has replaced it. To send every app instead would run every hook and job of the fleet again.

**Cost.** A pipeline fails until each of its clusters has reported. Below level 3, only its `wait` does.

**Tests.** `TestAPipelineIsNotToldThatTheBackupsReleaseRuns`, `TestAWaitForTheNewestFailsWhereALostGenerationRunsInstead`.
