# An undo brought back a release that had been pruned

**Found by** a developer of an earlier fix, as a gap in it.

**Cause.** A pruning waits for the app's users. Until a report, the ground cannot tell whether it has run, and chose as if it had not.

**Fix.** The ground saves the return, and then the pruning again. The cluster begins the return only while a user needs it.

**Cost.** One more generation, which the command's answer does not show. A cluster that runs 3.0 may start the earlier release until the removal arrives.

**Tests.** `TestAnUndoRemovesAnAppWhosePruneRanUnreported`, `TestAPrunedAppReturnsFromAnUndoOnlyWhileItsUserNeedsIt`. `TestKnownBugAnUndoStartsNoPrunedReleaseOnASiteOfThree` shows what is left.

**The fix's tester** found that the last app of a chain stayed. A user that is itself pruned again no longer keeps it (`TestAnUndoPrunesAChainAgain`). An app that is cancelled while another's newest generation needs it stays, until the next `--prune`.
