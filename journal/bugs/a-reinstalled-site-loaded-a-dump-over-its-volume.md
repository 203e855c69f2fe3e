# A site that was reinstalled from 3.0 loaded a dump over live data

**Showed** to a tester of upgrades. An upgraded site lost its system disk, and its package of 3.0 restored an old dump over a host volume that was whole.

**Cause.** 3.0 takes a replica that it cannot find for new, and records that as soon as it knows the app's spec. The ground sent that spec at once.

**Fix.** The ground notes that a site has run a later release. While such a site reports 3.0 after a new epoch, it gets neither the intents nor the last good spec of an app with a restore and a writable volume. That ends when the upgrade leads, fails or is removed.

**Cost.** The app waits for the upgrade, and cannot revert until it has run once. It is no help against a spec that a surviving keeper or a relay still has, nor for data on a disk of its own.

**Test.** `TestASiteThatFellBackToItsPackageOfThreeIsSentNoRestoreUntilItsUpgradeRuns`.
