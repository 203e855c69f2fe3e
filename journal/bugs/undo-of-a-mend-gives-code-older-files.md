# Undoing a mend left code on the Files from before its commit

**Found by** a tester of the round's fixes, with no fault. A commit's migration failed, the next mended it, and that was undone.

**Cause.** The undo passed over Files that had failed only with their group, though their code was no part of the undone change.

**Fix.** It returns to those Files while that code stays. If they failed by their own fault, it still goes to the ones before them, which is open.

**Cost.** None.

**Tests.** `TestUndoingAMendLeavesTheCodeThatStaysOnItsOwnFiles`.
