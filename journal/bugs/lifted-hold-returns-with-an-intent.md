# A lifted hold returned with an intent

**Found by** the tester of [holds in intents](site-put-back-outruns-its-hold.md). A standby that had missed both the hold and its end took over, and the app stayed down.

**Cause.** The ground did not post an intent again when its last hold ended, and the site believed any copy.

**Fix.** The ground posts it again. A site that awaits the ground's answer takes its holds from that alone, and afterwards believes no older word.

A site that does not know that it was put back, or that was told to start anyway, must believe an old copy at first: a hold that still stands looks the same. The ground remembers the last 64 holds that each crew has lifted, and its receipt names one that is reported again. The site then ends it, and its `hold-lost`, unless the crew has placed it anew.

**Cost.** Such a site's rollouts wait for one round trip.

**Tests.** `TestAnOldCopyOfAnIntentBringsBackNoLiftedHoldAfterATakeover`, `TestAHoldThatAnOldCopyOfAnIntentBroughtBackEndsWithTheNextReceipt`, `TestAReceiptLiftsNoHoldThatTheCrewHasPlacedSince`, `TestAReceiptNamesAHoldThatHasReturnedSinceItWasLifted`, `TestAnIntentCarriesAHoldUntilTheCrewHasLiftedIt`.
