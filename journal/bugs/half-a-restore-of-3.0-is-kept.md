# Half a restore that 3.0 had left was taken for a person's files

**Showed** to a tester of the fixes, on a disk of its own. It came from the fix that notes which disks a restore wrote to.

**Cause.** The tag of 3.0 was read as saying that no disk was mounted.

**Fix.** It stands for any disks.

**Cost.** None.

**Test.** `TestHalfARestoreOfTheThirdReleaseIsSetAsideOnAnyDisk`.
