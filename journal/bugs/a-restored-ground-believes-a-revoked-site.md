# A restored ground believes a revoked site's reports

**Found by** a tester of restores. It is what [the first fix](a-restored-ground-forgot-revocations.md) left open. Whoever had stolen a site could call the restored ground first, and open a wave.

**Cause.** Only secrets and signatures waited for the sites to give the revocations back.

**Fix.** In part. A cluster's reports, logs and answers wait in the leader's inbox until another site has answered, for at most 15 s from the first. So a thief no longer wins a race with the sites that are in contact. Those of a site that is shown to be revoked are never read.

**Tried and undone.** The wait first had no bound but `keys resume`, with an alert. Drawn seeds and the cases behind a relay passed. But a sound cluster with a direct link, whose only fellow was away, had no status for good, and `wait` never ended. `TestAGroundRestoredFromAnOldBackupGoesOn` and `TestAGroundRestoredElsewhereSendsNothingUntilItIsMoved` hung so. They follow the manual of 3.0, which has no such command. To the ground, that sound cluster and a stolen one are the same backup and the same signed report.

**Cost.** Up to 15 s for the first status after a restore.

**Tests.** `TestARestoredGroundBelievesNoSiteThatAnotherMayKnowToBeRevoked`. `TestKnownBugARestoredGroundBelievesTheFirstSiteThatItHears` and `TestKnownBugBelowLevel3ARestoredGroundDoubtsNoKey` show what is left.
