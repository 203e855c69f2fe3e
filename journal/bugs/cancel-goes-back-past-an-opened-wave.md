# A cancellation goes back past a wave that opened without the ground

**Found** by a tester of the core. Version 2 reaches a second wave through a relay while the ground's link is closed. Version 3 is deployed, and cancelled or rolled back. That cluster then runs version 1, and `wait` exits with 0.

**Cause.** `Ledger.effects` takes a queued step never to have been in effect, though `Step.MayHaveBegun` holds for one with a gate. `targetSparing` passes over it.

**Open.** No fix has been tried. Only the cluster knows whether its wave opened. A cancellation could leave the choice to it, as `overshoots` does, but then keeps the cancelled release if that has succeeded meanwhile. A plain rollback needs another rule.

**Test.** `test/known/waves/cancel-keeps-a-wave-that-opened-without-the-ground.py`, which is expected to fail.
