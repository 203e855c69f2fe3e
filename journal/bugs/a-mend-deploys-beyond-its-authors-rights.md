# A team's mend deployed another team's app, even through a freeze

**Found by** a tester of the clients, on real processes and with no fault. It came from the fix that sends a reverted partner again.

**Cause.** The ledger did that as an administrator. So the answer named a hidden app, and the team could not undo its own change. `apply` also called the app removed.

**Fix.** A change keeps its author's grants, and the ledger adds only what those allow. `apply` calls removed only what it asked to remove.

**Cost.** Another team's app waits for its own next `apply`, as in 3.0.

**Tests.** `TestAMendSendsAgainOnlyWhatItsAuthorCould`.

**The fix's tester** saw `wait` for such a mend go on, and its partner stay when it failed. A failed need now halts it with no further report, and the partner joins it once that is sent again (`TestAMendIsHaltedAtOnceByAPartnerThatItMayNotSendAgain`).
