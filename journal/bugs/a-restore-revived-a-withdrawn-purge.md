# A restore revived a withdrawn purge

**Showed** to a tester of restores. A controller then lost its disk, and the purge deleted the data on the other computer.

**Cause.** The backup had the staged purge without its pause, and only the controller knew better.

**Fix.** Such a purge is not sent until the cluster has reported. If the cluster asks for an epoch first, the purge is paused.

**Cost.** A purge that was still meant then takes a `rollout resume`.

**Test.** `TestAStagedPurgeOfTheBackupGoesToNoClusterThatMayHaveLostItsPause`.
