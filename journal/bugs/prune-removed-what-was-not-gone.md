# `apply --prune` removed apps that were not its to remove

**Found by** a tester of pipelines, with no fault. The file had moved into an artifact; another set took the app over during the upload; or another repository with one file in common was checked out in the same place.

**Cause.** Only some passed-over files were looked at, the claims were read once, and a set with no name was known by its path alone.

**Fix.** Every passed-over file counts. The claims are read again before the save, and the ledger checks them against the set of the change's deploys. A checkout's set is named after its remote too, and an older set takes that name at its next `apply` that drops nothing.

**Cost.** With no `--set` and no remote in its set's name, a directory that has both gained and lost an app is not pruned.

**Test.** `TestASetThatOnlyItsPathNamedTakesOnItsRemote`, `TestPruneSparesAnAppWhoseFileIsOnlyPassedOver`, `TestAPruningIsRefusedOnceAnotherSetHasTheApp`, `TestTwoRepositoriesInOnePlaceMayHaveAFileInCommon`.
