# A lifted hold returned with an intent

**Found by** the tester of [holds in intents](site-put-back-outruns-its-hold.md). A standby that had missed both the hold and its end took over, and the app stayed down.

**Cause.** The ground did not post an intent again when its last hold ended, and the site believed any copy.

**Fix.** The ground posts it again. A site that awaits the ground's answer takes its holds from that alone, and afterwards believes no older word.

**What is left.** A site that does not know that it was put back, or that was told to start anyway, still believes a relay's old copy. `hold-lost` names the hold, for the crew to lift again.

**Tests.** `TestAnOldCopyOfAnIntentBringsBackNoLiftedHoldAfterATakeover`, `TestAnIntentCarriesAHoldUntilTheCrewHasLiftedIt`.
