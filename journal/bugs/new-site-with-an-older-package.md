# A new site with the package of 4.0 ran nothing in silence, and then failed its first deploy

**Showed** to a tester of the operator's tools, with no fault. It came from adding level 5: no earlier package below a site's level could join.

**Cause.** A new site has the top level, and no upgrade to repeat. Status never read that a site's program was below its level. Once upgraded, the site found no keeper complete, as after a loss, and so failed a generation with a hook.

**Fix.** A ticket that founds such a cluster has a format that 4.0 refuses, and whose name says which release is needed. A row that waits for its site's upgrade says so, and raises `rollout-halted` if there is none.

A spare with that package was `up`, and was left out of `replicas: all` in silence. The cluster now names it as a problem, and in such an app's note, unless it has an upgrade to take.

**Cost.** Computers for new clusters need the new package. A cluster that `init` wrote can still be started with an older one. It gets the alert, and its first hook still fails.

**Tests.** `TestOnlyATicketThatFoundsAClusterOfTheTopLevelIsKeptFromThePreviousRelease`, `TestADeployToASiteWithAnOlderPackageAndNoUpgradeRaisesAnAlert`, `TestAMachineWithAnOlderPackageAndNoUpgradeIsNamed`.
