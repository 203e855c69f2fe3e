# A new app's data was lost to an old image, with no alert

**Found by** a reader of the manual's limits, and shown by a tester. The app began out of contact. Its controllers lost their disks, and its machine was put back.

**Cause.** An old disk with no trace of the app was taken for proof that it had never run.

**Fix.** That is proof only if every agent has run since before the loss. Otherwise `data-lost` says that the replicas' data may be gone.

**Cost.** The alert is also raised where nothing was lost, if a first deploy was on its way when the controllers lost their disks and a machine restarted. The cluster cannot tell the two apart, so `TestAFirstDeployDuringALossOfKeepersLosesDataOnlyIfAMachineMayHave` now demands silence only if no machine has restarted.

**Tests.** `TestANewAppsDataThatAnImageMayHaveTakenIsNamed`.
