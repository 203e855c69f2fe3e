# A retired machine that could run nothing kept stateful apps down, and the console and 3.0's command could not end the wait

**Showed** to a tester of the fix that gives a retired replica no twin, from which it came.

**Cause.** Every plain retirement was marked for good as one of a machine that may still run. The console had no `switchedOff`, and the command of 3.0, which a crew keeps after an upgrade over the link, has neither new flag.

**Fix.** Only a machine with a replica's data is marked. The mark goes once it has stopped the replica, and the crew's retirement of a machine in reach sets none. A repeated retirement keeps it: a second reader showed that at first it did not. The console has a box for it. A crew's command of 3.0 keeps its old meaning.

**Cost.** With that command, an override or a retirement is as unsafe as under 3.0. So is a crew's retirement in the seconds before a cut is noticed.

**Test.** `TestARetiredMachineThatCanRunNoReplicaIsNotAwaited`, `TestACommandOfThreeKeepsItsMeaning`, `TestConsoleNamesTheDataThatARetirementGivesUp`.
