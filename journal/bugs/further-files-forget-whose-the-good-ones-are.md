# Any further generation of Files let old code start on the next commit's

**Found by** a tester of the core, on real processes and with no fault. It was enough that the further one failed, waited or was undone.

**Cause.** Only the ties of the present generation said which code to leave out. The last good one's were not asked.

**Fix.** Code is compared with the commit of the Files that it would be given. The cluster keeps the release that such code had while it tries newer Files.

**Cost.** One more release is kept meanwhile. Code whose Files are gone waits for their rollback.

**Tests.** `TestNoLaterGenerationOfFilesGivesOldCodeTheNextCommits`.
