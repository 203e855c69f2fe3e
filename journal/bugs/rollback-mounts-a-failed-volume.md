# A rollback mounted the volume of the image that had failed

**Showed** to a tester of containers, under `onFailure: hold`. It came from the fix that keeps earlier volumes mounted.

**Cause.** Only a revert left such a volume out.

**Fix.** So does a rollback to the last good version, unless another image has run with that volume.

**Cost.** A machine that was off throughout the rollback still mounts it. The first fix had it leave out a successful image's volume too, as a tester showed.

**Test.** `TestARollbackLeavesOutOnlyTheVolumeOfAnImageThatNeverSucceeded`.
