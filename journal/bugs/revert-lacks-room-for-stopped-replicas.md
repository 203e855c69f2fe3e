# A revert had no room for the replicas that its upgrade had stopped

**Found by** a tester of what runs and when, with no fault. Another app took the freed GPU during the probation, and the revert stayed at one replica of two.

**Cause.** Only a slot with an instance reserved anything for the fallback.

**Fix.** While a revert is possible, the slots that the app left last are reserved too, up to the fallback's replicas. For a stateful app those are its homes.

**Cost.** An app that waits for such room gets it only after the probation.

**Tests.** `TestAnUpgradeKeepsRoomForTheReplicasThatItHasStopped`.
