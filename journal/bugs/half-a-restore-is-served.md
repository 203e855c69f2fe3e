# A replica started on half a restore

**Found by** a tester of users' data, and a reader, in three ways: `data adopt` after failed tries, a command that ended with 0 on a shutdown's SIGTERM, and a power cut after a restore to a volume.

**Cause.** Only the next try set a failure aside, and an adoption dropped the tag whatever was there. An exit with 0 was believed though no agent had seen it. Volumes were not synced.

**Fix.** What a try leaves is set aside at once, and the tag then says that any files are a person's, which no later try replaces. An adoption waits for that. A command that ended with no agent there has failed. The file system of each writable volume is synced.

**Cost.** The third failure is set aside too, so it cannot be mended in place. A restore that ends during a restart of its agent runs again.

**Tests.** `TestAdoptStartsNothingOnHalfARestore`, `TestARestoreThatEndedWithNoAgentThereIsNotTakenForWhole`, `TestWhatARestoreWroteToAVolumeIsOnItsDiskWhenItEnds`. `TestARestoreThatKeepsFailingSaysWhyAndWaitsForAPerson` expected the third half in place, and now expects it aside.
