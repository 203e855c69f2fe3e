# After every disk was lost, one old disk moved replicas off their data

**Found by** the tester of the core, in the fault run's seed 774168, profile `amnesia`, and then in a script. A cluster lost every disk and recovered, with other homes. One controller then returned with its disk from before. The replicas went back to their former machines and started empty. Two that swapped had their data set aside, and status said `running`.

**Cause.** Homes were ordered by a count of their changes, which began again when every keeper had forgotten it. A scheduled job's runs were counted in the same way, so the old disk made one time run twice.

**Fix.** The site's value records the epoch of the ground's last declaration. Homes are ordered by that, then by the log's epoch, and then by their count. The declaration covers an epoch that the ground never heard of, and the log's epoch an override, or a cluster with no keepers. Runs, and where a job last worked, are ordered by the declaration and then their count. The log's epoch is left out there, since two leaders must draw the same number to void each other's claim.

**Cost.** Five small fields in the keepers' values, which 7496711 does not have. A home that is chosen after an override now outranks those of the keepers that were given up, should they return.

**Open.** The old disk also brings back the last request to restart the app, so it restarts once more, as a rollout would. The ground's answer names no app's last restart. Its last request of any kind could stand in, but would then restart every app at each declaration, so that was not built.

The site's other counts were read, and not changed. Voters that return only move controllers between places, as a standby's promotion does. Rosters and the crew's controls go on from the ground's last report, so the old disk outranks them only with changes that were never reported. A test's trace showed such a roster, drain and retirement coming back. They can then lift a later hold, which `TestKnownBugAnOldDiskWithUnreportedControlsLiftsALaterHold` shows. Ordering the controls by the declaration too was not built: reports and the ground's answer would have to carry it, or a machine's older copy would outrank the ground's.

**Tests.** `cluster/old_disk_after_loss_test.go`, with `TestKnownBugAnOldDiskRepeatsARestartAfterEveryDiskWasLost`.
