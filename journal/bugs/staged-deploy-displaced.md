# A cluster dropped the next staged deploy for later ones

**Found by** a tester of the core.

**How it showed.** A deploy was staged, and then 128 more for later days. The cluster threw away the first. History called it superseded, and nobody was told.

**Cause.** A cluster passes over its oldest waiting intents beyond 128, whether or not a later one replaces them. The ground had no matching limit.

**Fix.** A cluster spares each intent that can begin sooner than every later one, however many wait. Where a cluster reports that it runs 3.0 or 2.0, the ground refuses to stage a generation that would displace one whose turn comes sooner.

**Cost.** Staged intents take room in a cluster's record and its reports without a fixed bound, as required ones do. A cluster on an older release that has not reported, or that goes back to one, can still drop some.

**Test.** `TestNoMoreAreStagedThanAClusterKeeps`, `TestAPileOfIntentsDisplacesNoneThatHasATurnOfItsOwn`.

A later tester found that this spared no deploy that was paused, or behind a wave's gate. One of those now stays too, if it is due before every later one. `TestAHeldIntentGivesWayToNoneThatIsDueLater` shows it.
