# `wait` hung on an app whose migration had failed

**Found by** a tester of the core, on real processes and with no fault.

**Cause.** Only a halted wave ended the wait for a generation that had not begun.

**Fix.** The failure of what it needs, or of its group, does too.

**Cost.** None.

**Tests.** `TestAWaitEndsBehindAMigrationThatHasFailed`.
