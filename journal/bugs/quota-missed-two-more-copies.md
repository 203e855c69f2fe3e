# A cluster still held a fifth release in two ways

**Found by** a tester of the core, who tried the fix for the quota.

**How it showed.** Behind a long migration, a site of one computer held 50 MB under a quota of 42 MB. So did any site, if the two newest of three waiting deploys were paused.

**Cause.** An agent keeps the release before its good one, and on a small site that is in the controller's store. A paused release stayed as the base of the newest patch, beside the older one that could now run first.

**Fix.** An agent that uses a controller's store leaves the earlier release to the controller. During a rollout or a probation, a paused release gives way once a newer one is built.

**Cost.** Resuming that generation, and not the newer one, needs its patch again.

**Test.** `TestAnAppKeepsNoMoreReleasesThanTheGroundCounts`, `TestAnAgentKeepsNoSpareInAControllersDepot`.
