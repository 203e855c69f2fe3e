# Power cuts helped a crashing release of three replicas through its probation

**Found by** the author of an earlier fix, as a gap in it, and reproduced on the simulated site.

**Cause.** One instance had to last for a third of the probation, since three exits fail a release. But three replicas exit three times in one round.

**Fix.** With three instances or more, one must last for the whole probation, and with two for half of it. A new leader goes on counting that run, if its agent has not restarted and has seen no incident. At first an hour on end was always enough, which a second reader rejected. It is now enough only after four probations of running time.

**Cost.** After a power cut, a probation can take as long again. At a site that never stays up for that long, it takes four times as long.

**Tests.** `TestPowerCutsPassNoReleaseThatThreeReplicasWouldHaveFailed`, `TestPowerCutsPassNoReleaseThroughALongProbation`. A tester found that a new leader counted on only if the run was the longest so far: `TestANewLeaderGoesOnCountingARunThatIsNotYetTheLongest`.

**Still open** (`TestKnownBugEndlessPowerCutsPassNoRelease`). At a site that is switched off each night, a sound release and one that crashes after a day leave the same record for ever. Holding back the second would keep every later wave of the first shut.
