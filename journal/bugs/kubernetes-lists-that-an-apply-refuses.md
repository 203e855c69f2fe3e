# Charts with an empty protocol or a repeated item failed on the cluster

**Found by** a tester of clients and connectors.

**How it showed.** A Service with `protocol:` and no value could not be upgraded. A repeated port, pull secret or variable could not be installed.

**Cause.** A server-side apply keys those lists, and a plain create does not.

**Fix.** `MendLists` drops the empty key and merges what means the same. `deploy` refuses the rest.

**Cost.** None.

**Test.** `TestWhatChartsDo`: `lists`, `TestWhatCannotWorkIsRefusedBeforeItIsSent`.
