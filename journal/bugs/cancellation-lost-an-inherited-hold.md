# A cancellation let a failure go back past a held migration

**Found by** `TestRollbackAndCancelAgreeWithANaiveModel`, over 15,000 seeds. A migration was left in place, two deploys followed, and the second was cancelled. The first then failed, and its revert started the code from before the migration.

**Cause.** No rollback inherited a hold, and a cancellation is sent as one.

**Fix.** Only a return to the held deploy, or an earlier one, is exempt.

**Cost.** None.

**Test.** `TestADeployThatACancellationResumesInheritsAHold`.
