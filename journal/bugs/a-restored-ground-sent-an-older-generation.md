# A cluster that lost its disks after a restore went back to the backup's generation

**Found by** seed 9301887, and then a tester of suspected bugs on real processes.

**Cause.** An epoch's floors were the ledger's newest generations, though the ground knew that it may have lost later ones.

**Fix.** For a cluster that has not reported since a restore, each floor is above every number that can have been lost. Status and `generation-lost` ask for a deploy, and `apply` finds the app different. Removals and upgrades of Lodestar are exempt.

**Cost.** Those apps stay down until an operator deploys them, even if the backup lacked nothing. The same goes after a vouching for one survivor, as in seeds 17, 92 and 382. The checkers allow that wait only for that app and cluster, while status asks for a deploy. The request is the cluster's own note if a surviving disk remembers the newest generation, as in saved seed 41900616. A later wave waits with its canary, as in saved seed 41900072. It needs level 3.

**Test.** `TestAClusterThatIsUnheardSinceARestoreGetsAFloorAboveAllThatWasLost`, `TestAClusterThatDidNotNeedItsFloorIsNotGivenItAgain`, and seed 9301887, whose excuse in the checker is gone.
