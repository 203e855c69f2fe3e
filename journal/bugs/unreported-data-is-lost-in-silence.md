# Data that the ground had not heard of was lost with no alert

**Found by** a reader of the manual's limits, and shown by a tester. Out of contact, an app became stateful, or the crew moved a replica. The site then lost its disks.

**Cause.** A rebuilt record counted only the replicas of the last good version, and believed a lone copy of a replica's data.

**Fix.** If a machine has come back empty, the replicas of a later generation count too. And a replica that is not running then waits for `data adopt` or `data discard`, since the crew may have moved it to that machine. At first it started, with an alert. A second reader rejected that, since a replica waits for a person in other such doubts. A tester then ended the wait by switching the empty machine off, so the doubt is now recorded (`TestADoubtOfAMoveOutlastsTheEmptyMachine`).

**Cost.** After a power cut that takes the cluster's record and one machine's disk, each stateful replica on another machine needs a person's word. Those that ran on through the loss need none. `data-lost` can be raised where nothing was lost.

**Tests.** `TestDataThatMayHaveGoneUnknownToTheGroundIsNamed`, `TestNoReplicaReturnsToAMachineThatTheCrewRetiredUnheard`.

**Still open** (`TestKnownBugNoReplicaReturnsToAnUnheardRetireeAfterAnImage`). If the new machine is put back from an image of before the move, every disk is as it would be had nothing happened. A wait would stop every stateful app after each loss of the keepers, with no sign that any machine had lost anything.
