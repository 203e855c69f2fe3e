# A machine that was put back from a recent image raised no alert

**Found by** a developer, as a known issue, and shown by a tester with an image of ten minutes before.

**Cause.** A running replica's mileage rose once an hour.

**Fix.** It rises every five minutes, on a timer of its own. An image that is younger than the last rise still passes for the disk itself, since Lodestar does not see an app's writes.

**Cost.** Twelve records of the keepers an hour for each stateful replica, where there was one.

**Tests.** `TestADiskThatGoesBackToAnOlderCopyIsNamed`, and `TestKnownBugADiskThatGoesBackByAMinuteIsNamed` for what is left.
