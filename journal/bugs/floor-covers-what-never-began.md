# After a cluster lost its disks, an app stayed down behind a generation that could not begin

**Found by** the tester of the planner's and the waves' fixes, on real processes.

| What waited | Cause | Fix |
|---|---|---|
| A purge in a wave that had never opened, once it was paused or withdrawn. The fix for [a lost pause](restored-ground-forgets-orders.md) brought this in | Its pause now counts a revision, which was read as leave to begin. So the new epoch's floor covered it, and named no good release | `Step.neverLet` tells those revisions apart |
| A deploy or a removal that was staged for next week | The floor covered every staged generation | It passes over one whose time lies ahead by the cluster's clock when it asks, and by the ground's when it answers |
| Any removal that was held or staged, if every disk was lost | The ground sent no release from before a removal | It sends the one that ran, if the report lacks it and all later steps wait |

The next tester found that an export still left that release out, which is mended (`TestALostReleaseIsExportedWhileARemovalWaits`). On its reading, the floor again covers a staged generation from before a restore, since a later one may have been lost. That kept such apps down however long ago the restore was, as a further tester showed, so it now holds only until the cluster has reported since.

**Still open.** That tester also found that the last row's app stays down if its last deploy had failed, or it had returned to its last good release. The cluster then waits for a release that is not the first step's. It did so before too, and no fix was built. `TestKnownBugALostReleaseIsNotSentBehindAFailureWhileARemovalWaits` shows the first form.

**Cost.** A cluster that began a staged generation early under a wrong clock, never reported it, had that clock set back, and then lost every keeper's disk, can start the release before. So the second row was [taken back](../after-a-loss.md#floors).

**Tests.** `TestANewEpochKeepsTheGoodReleaseBehindWhatCannotHaveBegun`, `TestALostReleaseIsSentWhileARemovalWaits`.
