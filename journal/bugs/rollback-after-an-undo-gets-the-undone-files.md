# A rollback after an undo brought the undone Files back

**Found by** a tester of the fix for [pairing](code-runs-on-another-commits-files.md).

**Cause.** Code that a generation of Files leaves out got the ones before it. After an undo, those are the undone ones.

**Fix.** Only the code of the undone commit gets those.

**Cost.** None.

**Tests.** `TestAfterAnUndoOnlyTheUndoneCodeReturnsToTheUndoneFiles`.
