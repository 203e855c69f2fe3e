# Slow disks elected nobody

**Showed.** With syncs of half a second, the ground reached term 125 and saved nothing (`slow-disks-still-elect-a-leader`). Two lone controllers, one with a slow disk, could stay leaderless.

**Cause.** A pre-vote needs no write, so after 150 ms a new election replaced the one whose votes were still being written. A peer's pre-vote, or its stall, reset the backoff. With syncs above 1.5 s on all three, each leader also stalled and gave way in turn.

**Fix.** Replicas report that they are writing a vote, and nobody stands meanwhile. A stalled leader waits ten seconds, not 1.5, if a peer's last sync was late too.

**A new epoch had two more causes.** A peer's stall cancelled the copy that it was taking, so a disk slower than 1.5 s never caught up. The copy now outlasts ten seconds of stall. And each controller's retry replaced the epoch that the other was still writing. With a slow disk, both now wait a minute or more from the last attempt, whoever made it.

**Open.** If the controller that founds the epoch takes over five seconds for each sync, its founding outlasts the ten seconds after which it is taken for hung (`TestTwoLoneControllersGoOnThoughTheFirstTakesEightSecondsToSync`).

**Cost.** Those longer waits.

**Tests.** `TestSlowDisksElectALeader`, from 0.3 to 4 s on every set of disks, `TestAnEmptyDiskThatStallsAtEverySyncCatchesUp` and `TestTwoLoneControllersGoOnThoughOneHasASlowDisk`.
