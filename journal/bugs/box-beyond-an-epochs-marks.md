# A restore could load an older file from a box beyond an epoch's list

**Found by** a developer, by reading.

**Cause.** The ground's answer to a site that has lost its disks marks 256 boxes. One that it left out was taken never to have had a file.

**Fix.** One more mark bounds all the rest. A restore from such a box waits for a person, unless its file is newer than that. Apps that came after the answer are not concerned.

**Cost.** On such a site, a box that never had a file waits too.

**Tests.** `TestAnEpochBoundsTheNewestCrateOfEveryBox` and `TestARestoreWaitsIfTheGroundsAnswerMayHaveLeftOutItsBox`.
