# Intents for an absent cluster filled a relay's disk

**Found by** a tester of the core.

**How it showed.** 600 deploys with a large configuration file waited for a ship on a relay with `storage: 12MB`, and took 18.6 MB. Another cluster's urgent rollback then found no room for its pieces.

**Cause.** `flood` stored every notice, and counted none against the space that a relay keeps for its own state.

**Fix.** A relay stores notices in transit only up to `pieces.NoticeSpace`, half of which is kept for small or urgent ones. It holds the rest in memory, and passes them on as before. Its neighbours already offer everything again when it restarts. A full disk also takes a piece after any eviction, however little that freed.

**Cost.** If the relay restarts, and has no contact with the ground before the cluster's window, the intents that were only in memory wait for the next one. The relay's memory is still bounded only by what the ground offers: up to 64 superseded intents of each app, and those that may yet run.

**Test.** `TestIntentsForAnAbsentClusterKeepWithinARelaysStorageAndAllArrive`.
