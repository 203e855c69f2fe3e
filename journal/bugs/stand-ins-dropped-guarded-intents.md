# The lab's stand-in sites ran nothing

**Found by** CI. `lab ground` waited for its first deploy until its patience ran out, at any load.

**Cause.** Every intent for a raised site had come to be guarded from release 2.0. A controller undoes the guard, but a stand-in did not, so it saw no app.

**Fix.** A stand-in undoes it too. The other readers of intents want only upgrades, which are never guarded.

**Cost.** None.

**Tests.** `TestARealGroundAnswersAStandInFleetRightly`.
