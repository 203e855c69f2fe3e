# An undo removed what it had installed under a user that was on hold

**Found by** a tester of the core, once, and then repeated on real processes.

**Cause.** That removal waited for nobody.

**Fix.** It outlasts the users that are undone with it, unless what they return to needs its port or its room.

**Cost.** It comes after their rollbacks.

**Tests.** `TestAnUndoRemovesWhatItInstalledOnlyAfterItsUsers`, `TestAnUndoneRenameGivesItsPortBack`.
