# A machine that was put back from a recent image raised no alert

**Found by** a developer, as a known issue, and shown by a tester with an image of ten minutes before.

**Cause.** A running replica's mileage rose once an hour.

**Fix.** It rises every five minutes, on a timer of its own. An image that is younger than the last rise still passes for the disk itself, since Lodestar does not see an app's writes.

**What no fix can tell apart.** An image is made just after a rise. In one history the power fails at once. In the other the app writes, and the machine is put back before the next rise. The disk and the keepers are the same in both, and only the second has lost data. A shorter gap narrows that, for more records, but cannot close it.

**Cost.** Twelve records of the keepers an hour for each stateful replica, where there was one.

**Tests.** `TestADiskThatGoesBackToAnOlderCopyIsNamed`, and `TestKnownBugADiskThatGoesBackByAMinuteIsNamed` for what is left.
