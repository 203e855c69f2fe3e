# A `links spend` did not let its release through

**Found by** testers of paid bearers and of the operator's tools.

**How it showed.** A spend of 110% of a release's size did not let it cross. Of two releases with a spend each, only one crossed.

**Cause.** The shares that a budget holds back were taken from the spend too, and so was whatever reports had used of their own share. Each spend ended at the present count plus its own size, so two overlapped.

**Fix.** Those shares are of the budget alone, and releases may take all of a spend. Each open spend ends later by what waits to cross under the others. A first fix pooled them whole, and a tester showed one app using another's. No release may be larger than the spends that are open to its app.

**Cost.** A site that runs 3.0 still holds back 2% of a spend.

**Test.** `TestASpendOfATenthMoreLetsAReleaseThroughHoweverMuchIsUsed`, `TestOneAppsReleaseUsesUpNoOtherAppsSpend`, `TestASpendThatLiesUnusedIsNoOtherAppsToUse`.
