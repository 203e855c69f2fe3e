# History called an outcome unknown although no disk was lost

**Found by** a tester's fault run (seed 724078, P9), and then by hand. After a power cut, two controllers began a new epoch without the third. A deploy that a removal had overtaken was then shown as `unknown` for good.

**Cause.** The ground took every new epoch for a gap in the outcomes. Since there are keepers, they hold each outcome until the ground has confirmed it.

**Fix.** A report says whether the keepers have held every app's past without a break: no floor, no override, and no record from before keepers. A raised ground then takes a missing outcome for superseded.

**Cost.** Three bytes in a report. A cluster that has ever needed the ground's declaration gets `unknown` as before. If two ground disks go back unnoticed just as such an epoch begins, a generation that ran can be called superseded.

**Tests.** `TestANewEpochSaysWhetherTheKeepersRememberEveryOutcome`, `TestANewEpochLosesNoOutcomeThatTheKeepersRemember`.
