# A claim with an empty `volumeName` stopped every restart

**Found by** a tester of clients and connectors.

**How it showed.** Once the claim was bound, `restart` rolled no pod, and left the app unhealthy with "spec is immutable".

**Cause.** `keepOneWayChanges` filled the name in only where it was absent.

**Fix.** It does so for an empty one too.

**Cost.** None.

**Test.** `TestWhatChartsDo`: `bound`.
