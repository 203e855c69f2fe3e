# The ground let go of the last good release while its cluster recovered

**Found by** drawn seed 61000313. The crew had reverted some Files, and the site then lost every disk. The app that used them never started again.

**Cause.** No generation in play named the good release, so the ground kept it only while reports did. The first report of the new epoch named no release of an app that had yet to begin again.

**Fix.** A report lists those releases as in use too. It calls them lost only once the app has begun, so nothing is sent that a newer generation would make needless.

**Cost.** Eight bytes of a report for each such app, until it begins. A site that runs 3.0 has the bug still.

**Test.** The saved case 61000313, which fails without the fix.
