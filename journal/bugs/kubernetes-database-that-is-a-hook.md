# A database that was a hook was never looked at again

**Found by** a tester of clients and connectors.

**How it showed.** It named a dead machine's registry for good. A version of it that never started was `running`.

**Cause.** Only ordinary objects were followed.

**Fix.** `redirectStanding` points it at the machine that holds the app, and `examineStanding` counts it in the health of the version that applied it.

**Cost.** Its image must still be in a release that the machine has.

**Test.** `TestWhatChartsDo`: `standing`, `database`.
