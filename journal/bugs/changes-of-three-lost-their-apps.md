# The changes that 3.0 had saved lost their apps

**Found by** a tester of the fixes, on real processes, before any release had it.

**Cause.** A fix put `Rollout` in a command, and gave its fields numbers. A change already stored it under their names.

**Fix.** The numbers are gone.

**Cost.** None.

**Tests.** `TestAChangeIsStoredAsThreeStoredIt`.
