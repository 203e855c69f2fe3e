# A restore loaded an older dump, or none, although a newer one had come home

**Found by** drawn seed 21001261, and shown by a tester on real processes. A dump went home while one of two computers was off, and the other then got a new disk.

**Cause.** The crates were the only record of themselves. Once every copy of the newest was gone, the one before passed for the newest.

**Fix.** The keepers record the newest crate of each box that a restore names, and the ground's answer to a cluster that has lost its disks names the newest that came home. If the site lacks that, the replica waits with `data-in-doubt`. A newer file, `data discard` or `data adopt` ends the wait.

The ground still sends no file back, which stays among the known issues. A wiped controller that runs the package of 3.0 skips the ground's word. An answer names the 256 boxes that were used last.

**Cost.** One record of the keepers for each crate of such a box. After the loss of every disk, a replica with a restore no longer starts empty by itself.

**Tests.** `TestARestoreWaitsForAPersonIfTheNewestDumpIsLost`, `TestAnEpochMarksTheNewestCrateThatHasCome`.

**Later,** "a site with one controller may lose a box's newest file with that controller's disk alone" was listed as a bug of its own. It could not be shown while a second computer is in reach: 1,500 histories of `TestDrawnHistoriesKeepALoneControllersNewestOnASecondComputer` had the newest on two computers after every step. Seeds 21001261 and 77001506 lose it only while the second is away, and after it has come home, which is the issue above. To keep such a file in its folder would not help, since that is on the same disk, and would stop the box from sending.

**Since,** the ground [sends such a file back](../crates-go-back.md), so the restore needs no person.
