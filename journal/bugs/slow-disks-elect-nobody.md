# Slow disks elected nobody

**Showed.** With syncs of half a second, the ground reached term 125 and saved nothing (`slow-disks-still-elect-a-leader`). Two lone controllers, one with a slow disk, could stay leaderless.

**Cause.** A pre-vote needs no write, so after 150 ms a new election replaced the one whose votes were still being written. A peer's pre-vote, or its stall, reset the backoff. With syncs above 1.5 s on all three, each leader also stalled and gave way in turn.

**Fix.** Replicas report that they are writing a vote, and nobody stands meanwhile. A stalled leader waits ten seconds, not 1.5, if a peer's last sync was late too.

**A new epoch had two more causes.** A peer's stall cancelled the copy that it was taking, so a disk slower than 1.5 s never caught up. The copy now outlasts ten seconds of stall. And each controller's retry replaced the epoch that the other was still writing. With a slow disk, both now wait a minute or more from the last attempt, whoever made it.

**Any fixed wait had a disk too slow for it.** A check of that fix found that two lone controllers elected nobody if the founder took 8 s for each sync: its founding outlasted the ten seconds after which it was taken for hung. Each replica now reports how long its syncs take, and the waits are multiples of the slowest in reach. A sync counts only if it took at most ten seconds, or four times the last, so one spell of a full disk proves nothing. A pair waits two minutes at least, since neither can go on alone. At 12 s the founder was still writing one epoch whenever the next was called for, and so never reported. It now reports between the two.

**Cost.** Those longer waits, also for a disk that hangs after it has proved slow. Replicas' reports have one more field, which 7496711 ignores.

**Tests.** `TestSlowDisksElectALeader`, from 0.3 to 4 s on every set of disks, `TestAnEmptyDiskThatStallsAtEverySyncCatchesUp`, `TestDisksOfAnyPaceElectALeaderAndKeepIt` and `TestDisksOfAnyPaceBeginAnEpoch`, up to ten minutes, and the two `TestTwoLoneControllers...`, up to 45 s.
