# Undoing the mend of failed Files left their code on older ones

**Found by** the author of an earlier fix, as a gap in it.

**Cause.** The undo passed over the Files that had failed, and the code of their commit was no part of the change that was undone.

**Fix.** There is no whole commit to go back to, so the undo is refused until that code has been rolled back. A rollback of the Files alone is still taken.

**Cost.** One more command in that case.

**Tests.** `TestUndoingTheMendOfFilesThatFailedIsRefusedWhileTheirCodeStays`.
