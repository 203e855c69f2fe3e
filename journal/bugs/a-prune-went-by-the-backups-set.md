# A prune went by the set that the backup knew

**Showed** to a tester of restores. It removed an app that another set had since taken over.

**Cause.** `ClaimsTo` did not look for lost generations.

**Fix.** A set has no cluster whose newest generation is a lost one. Before the cluster has reported, a prune is refused.

**Cost.** Such an app takes `lodestar remove`.

**Test.** `TestASetHasNoClaimToAGenerationThatWasLost`, `TestARestoredGroundPrunesNothingBeforeAReport`.
