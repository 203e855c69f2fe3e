# A saved release was collected

**Showed.** A ground that had been up for an hour deleted most new releases from all three replicas, ten minutes after they were saved (`saved-release-is-not-collected`). A sped-up lab hid it.

**Cause.** A new release was held for ten minutes of wall time. When that lapsed, the depot collected by the last list that it had been given, and the ground made one each hour of fleet time.

**Fix.** The ground's depot has no `Retain`. A collection begins with `Collect`, then reads the ledger through a barrier, and deletes only what has not been in use since it began. A hold that ends asks for a new collection. The hold runs from the end of a copy, not its start, and a submission that took over five minutes to secure its releases secures them again. Patches are now swept after a barrier too.

**Other timers.** The patch's minute covers one commit, which takes at most 13 s of the same clock. An upload's lease is also wall time, and rests on no fleet-time one. Fetched files were already collected after a barrier. Controllers and agents give a new list at each change.

**Cost.** One more barrier about every ten minutes while deploys come.

**Test.** `TestTheGroundDeletesOnlyByAListThatIsNewerThanAReleasesLastUse` in `content/depot/ondisk`. Securing again: `TestASlowSubmissionLeavesEachReleaseTimeForItsIntent`, `TestADeployThatOutlastsOneOfItsReleasesIsNotSaved`. Patches: `sweep_test.go` in `ground/planner`.

**Found by reading the rest.** A media file's day ran while its controllers had no group, and its releases then went by an old list. The day now begins at the next list (`TestCarriedReleasesWaitForANodeThatCannotYetSayWhatItWants`). A purged app's releases go by the clock alone, so after one that had jumped ahead a rollback was saved with no release. It now secures the release first, or is refused (`TestAPurgedAppIsNotRolledBackToAReleaseThatAWrongClockCollected`, `TestARollbackOfAPurgedAppIsRefusedIfItsReleaseHasGone`).
A controller also collected by its records as soon as its log ran, before it had applied what was committed. It now waits for one barrier (`TestAControllerDeletesNothingUntilItsLogHasCaughtUp`).
