# A restored ground can accept a deploy that passes the quota

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** Three apps were deployed after a backup, and two more after its restore, before the next contact. The site held 17.5 MB under a quota of 15 MB.

**Cause.** Until a cluster reports, the ledger cannot tell a backup that lacks nothing from one that lacks a quota's worth. The first needs the deploy saved, and the second refused.

**Fix.** In part. Until a cluster reports, deploys may add 1 MB, or a twentieth of its quota if that is less, unless an admin runs `keys resume`. For the first 15 s a deploy is told to try again, so a cluster in contact costs no step.

**Tried and undone.** Allowing nothing was built twice, the second time with those 15 s and `keys resume`. Of 48 cases with a restore, on real processes, it broke one: a cluster that had lost its disks too was refused a release of a few hundred bytes. It takes longer than that to report. Every urgent fix for a silent cluster would likewise wait for a round trip or an admin, and the brief lets no request wait for the first. That is worse than a megabyte too many.

**Cost.** A larger deploy waits for that report, or for an admin. The suspension of secrets now also lasts until every cluster has reported, since its end lifts this limit.

**Tests.** `TestARestoredGroundAddsLittleToAClusterUntilThatHasReported`, `TestARestoredGroundAddsNoMoreToALargeQuotaThanAMegabyte`. `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota` shows what is left.
