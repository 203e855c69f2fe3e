# A file that the app had opened again was deleted from its box

**Found by** a tester of users' data, with no fault. An app that appended to one file in a loop lost lines.

**Cause.** Packing asked whether a file had a writer, and deleting did not.

**Fix.** Deleting asks before it hides the file, and again after. A hidden name has the inode in it, so a file that waits to be put back is not replaced by the next of its name.

**Cost.** One more sync of the folder for each crate.

**Tests.** `TestAFileThatIsOpenedAgainAfterItsPackingIsNotDeleted`, `TestAFileThatIsOpenedJustAsItIsHiddenIsPutBackBesideItsSuccessor`.
