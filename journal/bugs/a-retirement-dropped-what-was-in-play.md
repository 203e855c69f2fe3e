# A retirement dropped what was in play on the site

**Showed** in the manual's own limits, and to a tester of upgrades. After a site was retired and added again, a saved deploy never arrived. A later deploy no longer withdrew a purge that was staged there, and the data was deleted. A raised site could be told to go back to 2.0.

**Cause.** `saveFleet` deleted the site's record and its pairs, though the site went on with all that it had been sent.

**Fix.** A site that may return is shelved, and comes back as if it had been out of contact. A wave that has opened meanwhile opens for it. A pair is dropped only if a release that it needs has expired.

**Cost.** The ledger keeps those records until the site returns or is revoked. A site that 3.0 retired still comes back empty.

**Test.** `TestWhatWaitedForARetiredSiteIsSentOnceItIsAddedAgain`, `TestADeployWithdrawsAPurgeThatWasStagedBeforeARetirement`, `TestAWaveThatOpenedDuringARetirementIsOpenForTheSite`.
