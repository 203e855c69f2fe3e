# A failed commit took an app back from under one that stayed

**Found by** a tester of [the last fix to groups](group-reverts-apart.md), on real processes, with no fault.

**It showed** in four ways, each with a group that had yet to pass when a later commit failed:

- An app that was only saved again went back to code from before its stateful database's migration.
- An app on probation went back alone, under a user that stayed.
- An app went back under a later change that needed it.
- After a loss of disks, a user no longer followed a failed probation.

**Cause.** Only one of three ways to inherit a fallback asked `allMayRevert`, and that knew nothing of later changes or of the app itself. Status asked it too, though a member follows an ordinary failure whoever stays.

**Fix.** `begin` decides once. If all can go back, all inherit. Otherwise an app that is needed is its successor's fallback even on probation, and a repeat stays in its earlier group, so that it keeps its probation and does not follow the later commit.

**Cost.** A needed release can become the last good one before its probation is over. One that nothing needs still falls back past it, as its own failure would, be it to code from before a migration.

**Tests.** `TestAFailedCommitTakesAGroupBackWholeOrLeavesWhatIsNeeded`, which with `SEARCH=1` plays every chain of three, and `TestAUserFollowsAFailedProbationAfterLostDisksThoughTheirDatabaseStays`.
