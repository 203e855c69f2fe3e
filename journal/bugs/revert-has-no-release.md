# The crew could not revert after two deploys in one window

**Showed** to the second tester of the core. The second superseded the first, and `site revert` was refused for want of the release that had run before.

**Cause.** The controllers kept what the ground named, which was the generation before, whether or not it ran.

**Fix.** They also keep the release that was good before the present one.

**Cost.** While a pile of deploys arrives, a cluster can hold one release of the app more than the four that its quota counts.

**Test.** `TestTheCrewCanRevertToWhatRanThoughTheGroundKeepsAnother`.
