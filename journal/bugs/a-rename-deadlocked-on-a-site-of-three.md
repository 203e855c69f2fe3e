# Renaming an app with a fixed port deadlocked on a site of 3.0

**Showed** to a tester of upgrades, with no fault. It came from the fix that keeps a pruned app until its users have moved on.

**Cause.** 3.0 obeys the removal's wait, but lacks the rule that ends it when the new app wants the old one's port.

**Fix.** For a site that reports 3.0, the users go in a field that it skips, if a waiting generation wants that port, or a new app reserves the same resource.

**Cost.** There the app is removed at once, as 3.0 always did. A site that has never reported is taken to run this release.

**Test.** `TestOnASiteOfThreeAPruningWaitsForNoUserIfItsPortIsWanted`.
