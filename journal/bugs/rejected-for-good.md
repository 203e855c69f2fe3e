# A passing fault made a cluster reject a release for good

**Found by** a tester of carried media and links.

**How it showed.** A controller's disk had no inodes for 75 s. It rejected the difference, the plain chunks and the whole install in turn, and the ground never sent that release again.

**Cause.** `classify` blamed the patch for any full disk that had free blocks. The planner never forgot a rejection, and had nothing left to try.

**Fix.** A disk with no inodes has no `Room`, so the cluster keeps the patch and tries again. Whatever the cause, once every way to a release has been rejected, the planner tries them again after 10 minutes, and then four times as long each time, up to a week.

**Cost.** A release that can never be built on a cluster costs its link three patches at each try.

**Test.** `TestADiskWithNoInodesIsNoFaultOfThePatch`, `TestAReleaseIsTriedAgainAfterEveryPatchToItWasRejected`.
