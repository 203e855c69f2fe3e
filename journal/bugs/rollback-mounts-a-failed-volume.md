# A rollback mounted the volume of the image that had failed

**Showed** to a tester of containers, under `onFailure: hold`. It came from the fix that keeps earlier volumes mounted.

**Cause.** Only a revert left such a volume out.

**Fix.** So does a rollback to the last good version, unless another image has run with that volume.

**Cost.** A machine that was off throughout a rollback from a successful image leaves its volume out too. It deletes nothing.

**Test.** `TestARollbackLeavesOutOnlyTheVolumeOfAnImageThatNeverSucceeded`.
