# Data that the ground had not heard of was lost with no alert

**Found by** a reader of the manual's limits, and shown by a tester. Out of contact, an app became stateful, or the crew moved a replica. The site then lost its disks.

**Cause.** A rebuilt record counted only the replicas of the last good version, and believed a lone copy of a replica's data.

**Fix.** If a machine has come back empty, the replicas of a later generation count too, and `data-lost` says that a stopped replica may have returned to older data. That replica still starts: `TestAReplicaWaitsForAMachineThatMayBeItsForgottenHome` looks the same to the cluster, and requires it.

**What no fix can tell apart.** Machine 1 has the replica, the ground hears so, and machine 1 goes off. In one history the crew retires it out of contact, and the replica writes on machine 2. In the other nothing happens. Every disk but machine 1's is then lost. That disk and the ground are the same in both, yet the first needs a wait, and the second a start with no person's help. `TestKnownBugNoReplicaReturnsToAMachineThatTheCrewRetiredUnheard` shows the first.

**Cost.** Both alerts can be raised where nothing was lost.

**Tests.** `TestDataThatMayHaveGoneUnknownToTheGroundIsNamed`, `TestAReturnToAMachineThatTheCrewMayHaveRetiredIsNamed`.
