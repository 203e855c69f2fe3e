# A controller stored seven releases under a quota of four

**Found** by a tester of large releases, with `heavy/deploys-behind-a-slow-rollout-keep-to-the-quota`: up to 70 MB under a quota of 42, for up to half of each minute.

**Cause.** The ground counts four releases of an app, and a controller wanted no more. But it kept whatever a peer still listed, a peer's list could be 30 s old, and the next patch began before the collector had run. That patch's lease then spared the garbage too.

**Fix.** A controller keeps nothing for a peer that it has itself ceased to need. It reviews what it needs before each patch, and collects before each patch or copy.

| Option | Verdict |
|---|---|
| Compare the store's bytes with the quota, and wait | Exact, but no site is told its quota. That would be a new field in each charter or shipment |
| Always collect first | Chosen. A sweep reads every manifest, so a backlog of many patches would be quadratic. The waiting is therefore held to a tenth of the time, after ten seconds, and urgent work waits for no sweep of over a second |

**Cost.** A patch may wait for one sweep. Where sweeps are too slow to wait for, or another patch is being applied all the while, garbage can still lie beside a new release until the next sweep.

**Tests.** `TestAControllerKeepsNoReleaseForAPeerThatIsLateInDeletingIt` and `TestAControllerFreesWhatItHasOutgrownBeforeItAddsARelease`. On real processes, 14 deploys stayed within 40 MB on all three controllers: one or two seconds apart behind a slow rollout, each after the last, and with removals between. Two apps stayed within 80 of 84.
