# A restart emptied a key that the chart's Job had filled in

**Found by** a tester of clients and connectors.

**How it showed.** `restart` applied the placeholder again, and ran no Job.

**Cause.** Every change by another manager counted as one by hand.

**Fix.** The inventory notes the values that others change during the rollout of a release with Jobs. Applies leave those while the placeholder is the same.

**Cost.** A change by hand during that rollout stays too, since nothing tells the two apart.

**Test.** `TestWhatChartsDo`: `filled`.
