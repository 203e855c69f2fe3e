# A replica whose machine was off while every other disk was lost started empty elsewhere

**Found by** the tester of the planner's fixes, in a script. A replica's machine stayed off while the other five nodes returned empty. After the ground's declaration the replica started on another machine, and stayed there when its own returned with the data. Status said `running`.

**Cause.** With no homes on record, and none to recall from the machines in reach, the leader chose new ones as for a new app. The true homes could once win again by their count. Since [old-homes-outrank-new-ones.md](old-homes-outrank-new-ones.md) they never did. No order can tell a stale disk from the one that has the data, so the guess itself had to go.

**Fix.** An app with a floor may have had homes that nobody in reach remembers. Its replica gets no first home while a machine that is not retired is out of reach, and is either unheard or has data of the app. Status names that machine, and says to bring it back or retire it. The wait is left out if the app was purged or proven stateless at or after the floor, or if it has homes and a later generation has begun.

The tester of this fix found a way round it: a retired machine that still had its disk recalled itself as the home, and a successor was then chosen with no wait. Homes that name a retired machine are not recalled while such a wait lasts.

**Still open.** If that machine was off when it was retired, the replica still starts empty elsewhere and stays there. Its data lies unused on the machine that was away. By reading, the retired machine's copy of the homes comes back as a keeper's value, and is not recalled. Making every retired home's successor wait was tried on real processes. The replica then did wait, but went to an empty machine once its own had returned, in the mended case too, so that was not kept. `TestKnownBugAMachineThatMissedItsRetirementHasAReplicaStartEmptyAfterALoss` shows it.

**Cost.** After such a loss, these replicas are down until each machine has answered or is retired, even if the silent one never had their data. No format changes.

**Tests.** `cluster/forgotten_homes_test.go`.
