# A second computer stayed unready for a crate that had gone

**Showed** to a tester of the core. It came from the fix that keeps a computer unready while it copies.

**Cause.** Nothing withdrew an order to fetch a crate.

**Fix.** The controller withdraws it when it lets the crate go, and a machine forgets it with its session.

**Cost.** None.

**Test.** `TestASecondComputerOwesNoCopyOfACrateThatHasGone`.
