# `explain` listed hops for a release that no replica had

**Found by** a tester of restores, after `restore --partial`.

**Cause.** It showed the planner's forecast for a patch that could not be made.

**Fix.** Such a generation has no forecast.

**Cost.** None.

**Test.** `TestAMirrorWithADamagedReleaseRestoresTheOthers`.
