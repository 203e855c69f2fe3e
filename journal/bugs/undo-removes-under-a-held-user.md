# An undo removed what it had installed under a user that was on hold

**Found by** a tester of the core, once, and then repeated on real processes.

**Cause.** That removal waited for nobody.

**Fix.** It outlasts the users that are undone with it, unless what they return to needs its port or its room.

**Cost.** It comes after their rollbacks.

**Tests.** `TestAnUndoRemovesWhatItInstalledOnlyAfterItsUsers`, `TestAnUndoneRenameGivesItsPortBack`.

**The fix's tester broke it.** The undo of two renamed apps hung, since the one that wanted its port back was needed only through the other. The search now follows every wait.
