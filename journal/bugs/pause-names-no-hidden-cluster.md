# The answer to a pause named hidden clusters

**Found by** a tester of the fixes. A deployer on one cluster was told every cluster of the generation, with its route and quota.

**Cause.** `View.Saved` took the caller to be a deployer on all of them, which only the one who saved it must be.

**Fix.** It leaves out the clusters on which the caller may not see the app.

**Cost.** None.

**Tests.** `TestAGenerationIsDescribedOnlyWhereTheCallerMaySeeIt`.
