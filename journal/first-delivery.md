# The baseline

The tag `first-delivery` is commit 9098c70. It is the conventional design: the missing chunks, compressed; selective repeat with no
erasure coding; contact graph routing with volumes, by priority and then first come; no merging and no spare copies.

It is a stronger baseline than plain per-hop routing. It already floods intents, sends a shared piece once over a hop, lets a waiting step
inherit priority, and recalls what a rollback undoes. The patch and erasure code is in that tree, but switched off.

`lab run --speed 100`, one run each, on a 32-core machine that other work shared. Cells are p99 / mean lateness in minutes.

| Scenario | Urgent | Routine | Bulk | Mean of all | Link bytes | Undelivered |
|---|---|---|---|---|---|---|
| `smoke` | 49.9 / 13.0 | 63.3 / 18.3 | 71.3 / 18.1 | 17.3 | 109 MB | 0 |
| `day-small` | 1,150 / 261 | 1,153 / 324 | 1,152 / 403 | 327.7 | 1,998 MB | 0 |

Neither run broke a promise. We expected whole chunks to be too many for `day-small`'s links. They were not, so its plan was not lengthened.

The simulator gives that commit a mean of 171.5 on `day-small`, because its depots always model byte-level patches. The difference is
about what patches are worth there. With erasure coding and the new ranking, the simulated mean first fell to 28.5.
