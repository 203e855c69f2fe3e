# A migration that the next commit kept waited for an undone app

**Found by** a tester of commits, on real processes and out of contact.

**Cause.** The job waited for its group. `apply` could not send it again before a report, since it might have run.

**Fix.** The next commit revises that same generation: its app takes the undone one's place in the group. So it runs once either way.

**Cost.** None.

**Tests.** `TestTheNextCommitFreesAMigrationWhoseUndoIsUnreported`.

**The fix's tester** freed another team's migration that way. It now takes the right to deploy the job (`TestATeamRevivesNoMigrationThatItMayNotDeploy`).

The same tester undid the later commit, and the migration then waited for that. A pruned app no longer gives up its place, and a rollback to the first commit takes its place back. So does the undo of a waiting revert, which had always hung (`TestTheUndoOfALaterUserStrandsNoMigration`, `TestTheUndoOfAWaitingRevertLetsItsCommitRun`).
