# A ground that was once restored could undo no install

**Showed** to a tester of restores. `rollback --change` was refused whole, for good.

**Cause.** Every first install was taken for an upgrade of a forgotten one.

**Fix.** That holds only until the cluster has reported, or if it has shown a lost generation.

**Cost.** None.

**Test.** `TestUndoingRemovesAnInstallOnceAReportHasShownThatNoneWasLost`.
