# A controller with the package of 2.0 stripped the later keys from specs

**Showed** to a tester of sites. After one controller of a raised cluster was replaced, replicas started with no `restore` and no outbox. So they did after the whole cluster was installed again.

**Cause.** For the seconds before its upgrade, 2.0 stored each value, record and intent again without the keys that it does not know, but with their sums and ids. The stripped copy then compared equal to the true one.

**Fix.** Of two copies with one sum, the fuller wins, in the keepers' merge, in the log's record and among waiting intents. Every intent for a raised site is now guarded, so that 2.0 drops it whole.

**Cost.** Five bytes an intent. A raised site that runs 2.0 starts no app until it has upgraded. `TestThePreviousReleaseFindsNoAppInAnIntentThatAFreezeHolds` asked for a settled intent to be readable by 2.0, and is replaced.

**Test.** `TestWhatAnOlderPackageStoredWithoutItsLaterKeysIsMended`, `TestThePreviousReleaseFindsNoAppInAnIntentForARaisedSite`.
