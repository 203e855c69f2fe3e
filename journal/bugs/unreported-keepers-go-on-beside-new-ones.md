# Two empty controllers went on beside keepers that were cut off

**Found by** a reader, and shown in a test. It needs a roster of which the ground has not heard, as after a restore.

**Cause.** Where nobody knew of a roster, two controllers were enough to obey the ground's answer.

**Fix.** They also need all other nodes but one to be in reach or retired, since two keepers can be a read quorum. The cluster's problem names the silent ones. Retiring them ends the wait, and so does the crew's override.

**Cost.** Such a cluster waits for a person if two of its nodes are dead.

**Test.** `TestKeepersOfWhichTheGroundNeverHeardDoNotGoOnBesideNewOnes`.
