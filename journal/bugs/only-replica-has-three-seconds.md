# The only replica in reach had three seconds to answer

**Found** by a review of the tests of real processes, by reading. Several ask `replicas vouch` or `export ground` once, of the only replica that runs.

**Cause.** `replicas`, `replicas vouch`, `backup`, `version` and `export` ask every replica at once, and allowed three seconds in all. That is meant to pass over a silent one, but it failed the command if the only one in reach stalled.

**Fix.** The first answer has 10 s, and the rest have 3 s from then. Both places use `wait.ForEach`.

**Tests.** `TestTheOnlyReplicaInReachMayStallForSeconds`, `TestTheFirstAnswerIsWaitedForLongerThanTheRest`.

**Cost.** If every replica is silent, these commands fail after 10 s, not 3.
