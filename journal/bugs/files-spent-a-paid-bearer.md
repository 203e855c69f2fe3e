# Files took a paid bearer that they should have left

**Found by** a tester of the operator's tools.

**How it showed.** An outbox's 10 MB crossed a relay's paid bearer while the cluster's own free one was up. A fetch of 20 MB used 96% of a month's 10 MB, and an urgent fix then waited.

**Cause.** A cluster judged only the first hop, which was its LAN. Fetched files had no share of a budget.

**Fix.** A cluster with a free bearer, or a free link to the ground, gives no part to a relay that would pay for it, until that way has been down for a day. Fetched files stop at 75% of a budget.

**Cost.** Past 75%, a fetch waits for the next period, or for a `links spend` with no `--app`. A relay that is the site of both ways still judges one hop.

**Test.** `TestAnOutboxKeepsOffARelaysDearBearerWhileItsOwnIsFree`, `TestAFetchLeavesAQuarterOfABudget`.
