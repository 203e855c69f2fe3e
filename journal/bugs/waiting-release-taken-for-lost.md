# A release that waited on its cluster was taken for lost

**Found by** pooling fresh draws for the figures. In `staged`, seed 91030, with real costs, 13 pairs were never delivered. No drawn seed could have shown it, since their releases are small.

A rollback waited for its release, so three earlier deploys did not begin, though the cluster had built them. `Pair.Recalls` saw an open intent that did not name the newest of those, and a later one that did. It took that for a release which was let go and wanted again, when it was merely newer. With a release recalled, the planner gave up its other bases too, and sent all 200 MB at 32 kB/s in place of the last 28. A hold, a freeze or a need keeps intents open in the same way.

**Fix.** A report already shows what the intents in it have let go. So the search begins at the newest intent that the cluster has reported. The draw now delivers everything. The test is `TestAReleaseThatWaitsOnTheClusterIsHeldThoughEarlierIntentsDoNotNameIt`.

Status also said that those deploys waited for "the rollout before it", which had long ended. The reason now names a rollback too.
