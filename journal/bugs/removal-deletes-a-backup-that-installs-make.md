# A removal deleted its last backup at work, if the install takes one too

**Found** by the tester of the fixes to hooks, volumes and `convert`.

**Showed.** A `post-install,pre-upgrade,pre-delete` Backup with no pod said InProgress, and was deleted. 4.0 does that too.

**Cause.** `isOneOff` was false for all that an install makes, so its status did not count and it was no data.

**Fix.** One that a removal made, and whose status tells of work, is a one-off.

**Cost.** A database that is a `pre-delete` hook, says Running and is not kept holds up the removal until `--abandon`.

**Tests.** `TestARemovalWaitsForItsLastBackupAndLeavesIt`.
