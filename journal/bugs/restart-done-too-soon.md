# `restart --wait` said "done" although an instance had not been restarted

**Found by** the tester of the core, with one agent down for some seconds.

**Cause.** The answer looked only at the machines in reach.

**Fix.** It waits for an absent machine as long as its replica is kept for it, and then names the machine.

**Cost.** A restart is answered with that problem for as long as a machine that had the app is away and not retired.

**Test.** `TestARestartIsNotDoneWhileAnInstanceIsOutOfReach`.

The fix's tester found that a new leader still said "done". A machine that it has never heard now counts while a replica is missing (`TestANewLeaderTooNamesTheInstanceThatARestartMissed`).
