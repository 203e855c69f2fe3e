# A cancellation started a release that the cluster had left

**Found by** a tester of gates, with no fault. Version 2 was cut short on probation by a version that failed, and cancelling a fourth brought it back. The manual admitted a second instance, behind an unreported `rollback --to last-good`.

**Cause.** The ledger chose the release from outcomes and intents alone.

**Fix.** It passes over a step that is newer than the reported last good one. Behind an unreported return to that, the cluster chooses. `Intent.Cancels` keeps it from choosing the cancelled deploy, if that has succeeded first.

**Cost.** On a cluster that runs 3.0, such a deploy stays.

**Test.** `TestALateCancellationThatNamesNoReleaseStillUndoesItsDeploy`, `TestACancellationRevivesNothingThatWasCutShort`, `TestWhatARollbackOrACancellationReturnsTo`.
