# A cancellation goes back past a wave that opened without the ground

**Found** by a tester of the core. Version 2 reaches a second wave through a relay while the ground's link is closed. Version 3 is deployed, and cancelled or rolled back. That cluster then runs version 1, and `wait` exits with 0. A pause that came too late has the same effect.

**Cause.** `Ledger.effects` takes a queued step never to have been in effect, though `Step.MayHaveBegun` holds for one with a gate. `targetSparing` passes over it.

**Fix.** From level 3, a cancellation leaves the choice to the cluster, which keeps its last good release (`mayHaveOutrun`).

**Cost.** If the cancelled release succeeds before such a cancellation arrives, the cluster keeps it.

**Open.** A plain rollback is unchanged, since the last good release may be the one to undo. So is a cancellation whose target is not known to have run, or that follows another rollback or cancellation.

**Tests.** `TestACancellationLetsAClusterKeepWhatMayHaveOutrunTheGround`. The scripts in `test/known/waves` show the rollback, and are expected to fail.
