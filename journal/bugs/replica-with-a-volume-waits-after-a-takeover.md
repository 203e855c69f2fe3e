# A replica with a volume stayed down after a takeover and a retirement

**Showed** to a tester of the core. It came from the fix that spares data which outlives a fresh install.

**Cause.** The replica was put in doubt on a machine that had never lost a disk.

**Fix.** There is no doubt if a machine that may have been its home has been retired since the ground last heard.

**Cost.** None.

**Test.** `TestAReplicaWithAVolumeIsInDoubtUnlessItsHomeMayHaveBeenRetired`.
