# Reverted code got the Files of its failed commit, or of a later one after lost disks

**Found by** a developer of an earlier fix, as a gap in it.

**Cause.** Files that were reverted with their group are sent again with the next commit, and were then taken to suit its code, though that was older. And a cluster that knew of no earlier Files gave old code the present ones.

**Fix.** Unchanged Files keep the code that they first changed with, in `Suits`. Old code with no Files of its own waits, and status says to roll those back too.

**Cost.** That rollback no longer runs by itself. Code that had been rolled back before the loss still gets the later Files. It could only stay down, since the ground sends no release that no generation names.

**Tests.** `TestCodeThatIsRevertedAfterItsCommitFailedKeepsItsOwnFiles`, `TestOldCodeGetsNoLaterFilesOnceItsOwnAreLost`. Still open: `TestKnownBugOldCodeThatRunsGetsNoLaterFilesOnceItsOwnAreLost`.
