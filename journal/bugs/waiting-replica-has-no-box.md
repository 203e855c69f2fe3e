# A replica that waited for its lost dump had no folder to put it in

**Found by** a tester of the fix that made it wait, on a site of one computer with a new disk.

**Cause.** The folders of a box were made only when a process of its app started.

**Fix.** The agent makes the folder while the replica waits, and the manual gives its path.

**Cost.** None.

**Tests.** `TestAReplicaThatWaitsForADumpOfItsOwnBoxHasAFolderForIt`.
