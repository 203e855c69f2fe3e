# Code that was rolled back by two commits got the Files of the one between

**Found by** reading the limits, and reproduced on the simulated site with no fault.

**Cause.** Once the cluster had deleted the code's own Files, it took those that were good before the present ones.

**Fix.** Such a generation waits, and status says that the Files must be rolled back too. The keepers now store which commit each deploy of Files was in, since a lost log brought the same mismatch (`TestOldCodeGetsNoLaterFilesAfterALostLog`).

**Cost.** That rollback no longer runs by itself.

**Tests.** `TestEarlierCodeWaitsRatherThanStartOnALaterCommitsFiles`.

**The fix's tester** showed that a commit which put back only that code was saved, and waited with no alert. It is now refused, once a report has shown that the Files are gone (`TestCodeIsNotPutBackWithoutFilesThatItsClusterHasDeleted`).
