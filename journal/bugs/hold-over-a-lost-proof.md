# The checker took a held rollout for settled

**How it showed.** Drawn seed 83001102: "started version 0, which is neither intended nor the last good one".

**Cause.** The checker's. Generation 2 had started both replicas. The crew held, and a second later the last one's machine was wiped, before its proof. So the generation had not settled, status said `rolling-out`, and the replica came back with the last good release. The checker takes a release for proven a minute after it has all its replicas, since a lost one is started again at once. A hold stops that.

Healing with the new release was rejected. The crew asked that it get no further machine, and it may be what brought that one down.

**Fix.** The release before stays good until the hold ends, only if the hold was in force within that minute, and a fault within it silenced a machine that had started the new release.

A review found that too wide, since a pause, a partition or an agent's death loses no instance. If no instance of the new release stops before those machines are back, the excuse now ends with their return.

**Cost.** None to the product.

**Tests.** `TestOnlyAHoldOverALostProofKeepsTheReleaseBeforeGood`, with six neighbouring violations, `TestAHoldExcusesAReplicaThatIsOutOfReachOnlyUntilItIsBack`, and `TestCrewsHoldGivesAnUnsettledReleaseNoFurtherMachine`.
