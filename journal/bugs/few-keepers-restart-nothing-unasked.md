# With few keepers, a crashed instance stays down while the controllers are

**Found by** a tester of the latest fixes. One of two machines was retired, the controllers lost power, and a crashed app was not restarted, despite `machineAddresses`. A site of one controller and several machines did the same.

**Cause.** Since [an earlier fix](cut-off-machine-restarts-an-older-generation.md), a machine must rule out a newer generation first. On these sites the controllers can record one with no machine, so no machine's copy of the record rules it out.

**Fix.** There, it asks every other machine what that was given to run. An answer counts if its agent has run since before the asker lost its leader, and lost the leader no later. So neither an old disk nor a leader that went on without the asker can mislead it.

**Cost.** One request to each machine every ten seconds, while an instance waits. An agent of 3.0 counts as silent.

**Tests.** `TestACrashedInstanceRestartsUnaskedOnASiteWithFewKeepers`. For the order, `TestAMachineRestartsNothingOlderThanRunsOnOneThatIsNoKeeper`, `TestAMachineThatHasLostItsDiskVouchesForNoRestart` and `TestAMachineRestartsNothingThatWasRemovedWhileItWasCutOff`.

**Still open** (`TestKnownBugACrashedInstanceRestartsUnaskedThoughAnotherMachineIsSilent`). Machine 0 hears nobody. In one history the controller and machine 1 are off, and it should restart the app. In the other its own cable is cut, and machine 1 has run a migration and the next generation, so a restart breaks Ordered. That holds for a retired machine 1 too, which may have been enlisted. Release 3.0 restarted in both. The earlier fix stays, since old code on migrated data is worse than a wait.
