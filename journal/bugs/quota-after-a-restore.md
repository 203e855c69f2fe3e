# A restored ground can accept a deploy that passes the quota

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** Three apps were deployed after a backup, and two more after its restore, before the next contact. The site held 17.5 MB under a quota of 15 MB.

**Cause.** Until a cluster reports, the ledger cannot tell a backup that lacks nothing from one that lacks a quota's worth. The first needs the deploy saved, and the second refused.

**Fix.** Until a cluster reports, a deploy that needs room there is refused, unless an admin runs `keys resume`, which takes no round trip. For the first 15 s the command is told to try again, so a cluster in contact costs no step. A first fix allowed a twentieth of the quota, and so could pass it by that much.

**Cost.** Even an urgent fix for a silent cluster needs that admin. The suspension of secrets now also lasts until every cluster has reported.

**Tests.** `TestARestoredGroundAddsNothingToAClusterUntilThatHasReported`. `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota` shows [what is left](restore-trusts-old-holdings.md).
