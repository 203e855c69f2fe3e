# A deployer could bring back a privileged release

**Found by** reading, as a tester's lead. `TestAChoiceTakesTheRightsOfEachReleaseThatItMayStart` then showed it on the ledger.

**It showed** where a staged deploy made the cluster choose: a rollback that needs `--privileged` when it names its release was taken from any deployer.

**Cause.** `permitSpec` checked the step's spec, which was empty.

**Fix.** `permitReturn` checks the target and each release that the cluster may choose. `--to last-good` stays open to any deployer, unless it undoes a removal.

**Cost.** Such a deployer must ask someone with the rights, or use `--to last-good`.
