# With few keepers, a crashed instance stays down while the controllers are

This bug is open.

**Found by** a tester of the latest fixes. One of two machines was retired, the controllers lost power, and a crashed app was not restarted, despite `machineAddresses`. A site of one controller and several machines does the same.

**Cause.** Since [an earlier fix](cut-off-machine-restarts-an-older-generation.md), a machine must rule out a newer generation first. On these sites the controllers can record one with no machine, so no machine's answer rules it out.

**Tried.** Asking every other machine restarted an older generation beside a newer one, since a machine that is no keeper has an old record. Leaving retired machines out of the count is unsafe too: dead controllers look the same as live ones that have enlisted the other machine and deployed there. A fix needs machines to say what they have run.

**Tests.** `TestKnownBugACrashedInstanceRestartsUnaskedOnASiteWithFewKeepers`. A fix must also pass `TestAMachineRestartsNothingOlderThanRunsOnOneThatIsNoKeeper`.
