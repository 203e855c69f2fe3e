# A restored ground can accept a deploy that passes the quota

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** Three apps were deployed after a backup, and two more after its restore, before the next contact. The site held 17.5 MB under a quota of 15 MB.

**Cause.** Until a cluster reports, the ledger cannot tell a backup that lacks nothing from one that lacks a quota's worth. The first needs the deploy saved, and the second refused.

**Fix.** In part. Until a cluster reports, deploys may add only a twentieth of its quota, unless an admin runs `keys resume`. Refusing every new release was tried. That also refused each urgent fix to a site that cannot answer, and the brief lets no request wait for a round trip.

**Cost.** A large deploy waits for that report, or for an admin. A quota that the lost releases had filled can still be passed by a twentieth, and the room to receive it.

**Tests.** `TestARestoredGroundAddsLittleToAClusterUntilThatHasReported`. `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota` shows what is left.
