# After a partial restore no replica was ever ready, and `apply` brought no running release back

**Found by** a tester of the operator's tools.

**Cause.** A release that no replica has counted as one that each had yet to copy. And `apply` sent a lost release only for a generation that had not settled.

**Fix.** `replicas` counts those apart, as `lost`. `apply` also sends one that ran, once its cluster reports that it lacks it.

**Cost.** Backups are still partial until the release is deployed again, or has expired.

**Test.** `TestAReleaseThatNoReplicaHasMakesNoneUnhealthy`, `TestApplySendsAgainALostReleaseThatRanOnceItsClusterLacksIt`.
