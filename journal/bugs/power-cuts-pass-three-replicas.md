# Power cuts helped a crashing release of three replicas through its probation

**Found by** the author of an earlier fix, as a gap in it, and reproduced on the simulated site.

**Cause.** One instance had to last for a third of the probation, since three exits fail a release. But three replicas exit three times in one round.

**Fix.** With three instances or more, one must last for the whole probation. A new leader goes on counting that run, if its agent has not restarted and has seen no incident.

**Cost.** After a power cut, such a probation takes up to an hour more.

**Tests.** `TestPowerCutsPassNoReleaseThatThreeReplicasWouldHaveFailed`.

**Still open** (`TestKnownBugPowerCutsPassNoReleaseThroughALongProbation`). An hour on end is always enough. At a site that is switched off each night, a sound release and one that crashes after a day leave the same record, so asking for more would keep every later wave shut. Two replicas would need half of the probation. That was tried, and passed the time that `TestOnlyRunningTimeCountsWhateverHappensToTheLeaders` allows after two power cuts.
