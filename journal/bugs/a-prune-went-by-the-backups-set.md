# A prune went by the set that the backup knew

**Showed** to a tester of restores. It removed an app that another set had since taken over.

**Cause.** `ClaimsTo` did not look for lost generations.

**Fix.** A set has no cluster whose newest generation is a lost one.

**Cost.** Such an app takes `lodestar remove`. Before the cluster has reported, the prune still goes by the backup.

**Test.** `TestASetHasNoClaimToAGenerationThatWasLost`.
