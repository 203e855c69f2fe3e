# A retirement ran a replica twice during a long `stop.grace`

**Showed** to the tester of the core, on real processes: a replica with `stop.grace: 15m` started on its new machine while it was still stopping on the retired one.

**Cause.** What a retired machine had not stopped after 130 s was given up as unkillable, whatever its grace period. So were hooks and runs.

**Fix.** The agent tells the grace period of what it has running, since a new leader could not know it. The controller waits that out first.

**Cost.** One field in an agent's news, where `stop.grace` is set. What really cannot be killed is given up later by that period, counted afresh by each leader.

**Test.** `TestRetiringWaitsOutTheGracePeriodOfAReplicaOrARun`.
