# An app stayed down behind a failed migration, or started past it

## After a loss of all disks
**How it showed.** Generation 2 waited for a migration that had failed. The cluster lost its disks, and was given a floor of 2. Generation 1 could not start again, and 2 never could.

**Cause.** A floor was the newest generation that had been let go, though the ground's own reports proved that this one had never begun.

| Option | Weighed |
|---|---|
| The cluster lowers the floor when the migration fails again | Unsafe. After a loss every migration fails, since its outcome is unknown, also one that had succeeded |
| The ground lowers it when it sends the answer, as it does for waves | Unsafe at a second loss. The failure that it has heard of may be that unknown outcome, and 2 may have run before the first |
| **The ground lowers it when it is asked, and never below an earlier floor** | One number in the pair, written only where the newest step waits for another app |

The proof follows chains of needs. It gives up at a fix that may have arrived, a failure on probation that runs on, and anything from before a restore.

**A wrong guess** was that the lower floor would be enough. The ground sent the release of the last good generation again, but not its intent, since that had settled. A generation that waits for its wave had the same gap. Both are sent now.

A tester found that an epoch which the keepers had begun by themselves was taken for one whose floors release 2.0 had given, and not noted. The ledger now goes by the requests that it has heard.

**Test.** `TestAnAppThatAwaitsAFailedMigrationRestartsAfterEachLoss`, `TestAFloorLeavesOutOnlyWhatCannotHaveBegun`.

## After a plain deploy
**How it showed.** `deploy -f api.yaml` started the very release that `apply` had held back.

**Fix.** A warning would come after the generation was saved. So the deploy keeps what the last one still awaits, and the usual warning says why it waits. A release from before the change is free, since going back by hand is how people get out of a failed commit. The next new release waits again.

**Test.** `TestADeployByHandStillAwaitsAFailedMigration`.
