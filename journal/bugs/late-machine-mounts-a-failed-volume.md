# A machine that missed a rollback gave the good image the failed one's volume

**Found** as known issue K15, and reproduced by a tester.

**Showed.** The machine was off throughout the rollback. The good image then found the failed image's file.

**Cause.** A start knew that it undid a failure only until the rollback had settled.

**Fix.** The permit names the generation that last proved the version. A volume that a generation between that and the rollback made is a failed one's. The machine's own record would not do: it cannot tell a release that failed from one that succeeded while it was off.

**Cost.** One field, which 4.0 skips. A volume that 3.0 made has no note of its maker, and stays mounted. To leave out all such would hide good data, so that stays a known issue.

**Tests.** `TestAMachineThatMissedARollbackLeavesOutOnlyAFailedImagesVolume` and `TestAStartAfterARollbackIsToldWhichGenerationsNeverSucceeded`.
