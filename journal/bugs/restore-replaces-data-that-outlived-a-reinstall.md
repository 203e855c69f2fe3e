# A restore after a fresh install replaced data that had outlived it

**Found by** a tester of users' data, and a reader of the manual's exceptions. On a site of two computers an old dump was written over a live volume. With a data disk that was mounted late, the replica served a dump from under the mount point.

**Cause.** A replica whose home had been forgotten was placed as a new one, which is restored unasked. And only the lost disk knew that the data was on a disk of its own.

**Fix.** Such a replica gets a home at which its data counts as missing, so the rule for a known home decides. Agents count the mounts that their data is on. The keepers and the ground remember that, and a machine with fewer waits for its disk, or for a person.

**Cost.** Five fields, which release 3.0 skips. A machine that is laid out with fewer disks than before, or whose agent is of 3.0, needs `data discard`.

**Tests.** `TestANewSystemDiskIsNoReasonToRestoreOverDataThatMayHaveOutlivedIt`, `TestAnEpochSaysOnHowManyDisksOfItsOwnAnAppsDataWas`.
