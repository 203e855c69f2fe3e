# A rollback passed over a healthy release after a mistyped secret

**Found by** the tester of the core, with no fault. A deploy changed only a secret, and failed. `rollback` then installed the release before last, or was refused.

**Cause.** The ledger knows a failure by its release and spec, and secrets are in neither. So the healthy generation passed for the one that had failed.

**Fix.** The secrets' fingerprints count too. Secrets that were sealed before the ledger had fingerprints count as different from any other generation's.

**Cost.** A release that has failed is not barred under other secrets until it has failed with those.

**Test.** `TestAWrongSecretDoesNotBarTheReleaseThatRanWithTheRightOne`.
