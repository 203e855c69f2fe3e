# A waived generation still started

**Found by** a developer of an earlier fix, as a gap in it.

**Cause.** A cluster dropped a waived generation when a new intent brought the waiver, but not when a revision of one did. It then began as soon as its migration had run for another app. And the `--abandon` of an undo never reached the change's jobs, since those get no generation.

**Fix.** A revision drops it too, and the undo waives its jobs. Without `--abandon`, an undone `required` migration still runs before the next. That is no bug: the next may build on it, other clusters may have run it, and only an operator may waive it.

**Cost.** None.

**Tests.** `TestAWaivedGenerationDoesNotStartWithAnothersMigration`, `TestAnUndoneRequiredMigrationRunsUnlessTheUndoWaivesIt`.
