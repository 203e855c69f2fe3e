# A stuck change of `machines` held up a rollback

**Found by** the tester of the core, on real processes. A deploy changed only `machines`, to a label that none had. The rollback that followed took 831 s.

**Cause.** A rollout that has replaced every instance is left to finish. `machines` is no part of a version's ID, so the old instances counted as replaced.

**Fix.** An instance on a machine that the version does not fit has yet to be replaced.

**Cost.** None.

**Test.** `TestAStuckChangeOfMachinesGivesWayAtOnce`.
