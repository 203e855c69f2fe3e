# Old code followed a migration that the ground had lost

**Showed** to a tester of restores. `--release running` and `queue cancel` each started the code from before a migration.

**Cause.** Their checks for a required generation, or a failure that was left in place, read only the ledger's steps.

**Fix.** A lost generation that waits or has failed may be either, so both are refused.

**Cost.** They are refused too where the lost generation was harmless.

**Test.** `TestNoReleaseIsChosenPastAGenerationThatWasLost`, `TestACancellationGoesBackPastNoLostFailure`.
