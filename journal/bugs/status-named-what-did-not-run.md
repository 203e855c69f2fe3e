# Status named a release that did not run, and a drain was done too soon

**Seen.** After a blocked revert, instances of the failed release were counted healthy under the good one's name. After a held hook failure, status named the release that never started. `machines drain --wait` exited 0 with an instance still there. Cases: `revert-passes-a-sick-machine`, `held-failure-shows-the-release-that-runs`, `drain-moves-or-names-a-held-app`.

**Cause.** A settled generation counted every healthy instance. A drain was answered when it was recorded.

**Fix.** `healthy` counts only the named version, and the rest are `old`. A held failure names whichever of its own and the last good version has more healthy instances. A drain is answered when the instances have left; it names those that a held failure keeps, or that remain after 15 minutes.

`running` and `removed` still count only the machines in reach, since waiting for the others could take for ever. The reason now names those that may have an earlier instance, or purged data. A new leader does not know what an absent machine ran, so the record lists those that were left behind when the generation settled. If that list is lost with the log, every machine not heard since is named.

[The blocked revert itself](revert-blocked-by-one-machine.md) has its own file.

**Cost.** The answer to a drain comes later. While a machine that may be behind stays away, each report carries the reason for each such app.

**Tests.** `TestStatusCountsOnlyTheReleaseThatItNames`, `TestStatusNamesTheMachinesThatAGenerationHasNotReached`, `TestNewLeaderNamesTheMachineThatARolloutLeftBehind`, `TestDrainIsAnsweredOnceItHasHadItsEffect`.
