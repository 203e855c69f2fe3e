# Routine work took the room that the other replicas held back

**Found by** a tester of what the ground keeps.

**How it showed.** Outbox files filled both followers to the last byte, while the leader had room. So did routine deploys with one follower down. An urgent deploy of 1 MB then failed.

**Cause.** Crates were measured only against the leader's disk. A deploy was put off only if two others were short, and one that was down counted as having room.

**Fix.** `spareElsewhere` is the room of the roomiest other replica that still answers, less what has been stored here since it said so. Deploys and crates must fit in that too.

**Cost.** With one replica down and another short of disk, routine deploys exit as unavailable, and outbox files wait on their clusters.

**Test.** `TestRoutineWorkLeavesTheReserveOfTheOnlyOtherReplica`, `TestCratesLeaveTheFollowersReserveBetweenTwoAccounts`.
