# A cancelled `--break-freeze` let a migration or a purge into the freeze

**Found by** a tester of the core, on real processes.

**It showed** when a staged deploy with `--break-freeze` was cancelled in time. At its hour, the required generation or the purge before it ran in the freeze.

**Cause.** `PassesCalendar` let a later intent lend its leave without asking whether that had been taken back.

**Fix.** It asks, at both ends. That costs nothing.

**Tests.** `TestACancelledBreakOfAFreezeTakesNoRequiredGenerationAlong` and `TestADeployThatIsTakenBackLendsNoLeaveToBreakAFreeze`.
