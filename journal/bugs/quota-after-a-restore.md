# A restored ground can accept a deploy that passes the quota

**Found by** reading the limits, and then a tester of suspected bugs.

**How it showed.** Three apps were deployed after a backup, and two more after its restore, before the next contact. The site held 17.5 MB under a quota of 15 MB.

**Cause.** Until a cluster reports, the ledger cannot tell a backup that lacks nothing from one that lacks a quota's worth. The first needs the deploy saved, and the second refused.

**Fix.** In part. Until a cluster reports, deploys may add only a twentieth of its quota, unless an admin runs `keys resume`. That limit ended with the suspension of secrets, which could be before the report. The suspension now waits for the reports too.

**Tried and undone.** Allowing nothing was built twice. The second time, `keys resume` ended the refusal, and for the first 15 s a deploy was told to try again.

- Of 48 cases with a restore, on real processes, that broke one. A cluster that had lost its disks too took longer to report, and was refused a release of a few hundred bytes.
- A ground that is restored elsewhere hears no report until it is moved, so it saved no deploy. `TestAGroundRestoredElsewhereSendsNothingUntilItIsMoved`, which follows the manual of 3.0, failed.

Every urgent fix for a silent cluster would likewise wait for an admin, or for the round trip that the brief forbids.

**Cost.** A large deploy waits for that report, or for an admin. A quota that the lost releases had filled can still be passed by a twentieth, and the room to receive it.

**Tests.** `TestARestoredGroundAddsLittleToAClusterUntilThatHasReported`. `TestKnownBugARestoredGroundCanAcceptWhatPassesTheQuota` shows what is left.
