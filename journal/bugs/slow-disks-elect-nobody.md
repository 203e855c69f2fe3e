# Slow disks elected nobody

**Showed.** With syncs of half a second, the ground reached term 125 and saved nothing (`slow-disks-still-elect-a-leader`). Two lone controllers, one with a slow disk, could stay leaderless.

**Cause.** A pre-vote needs no write, so after 150 ms a new election replaced the one whose votes were still being written. A peer's pre-vote, or its stall, reset the backoff. With syncs above 1.5 s on all three, each leader also stalled and gave way in turn.

**Fix.** Replicas report that they are writing a vote, and nobody stands meanwhile. A stalled leader waits ten seconds, not 1.5, if a peer's last sync was late too.

**Cost.** That longer wait.

**Test.** `TestSlowDisksElectALeader`, from 0.3 to 4 s on every set of disks.
