# Old code met a need on every cluster but the first

**Found by** a sweep of the ledger for `Clusters[0]`. With own artifacts, old code that was deployed again met a need for newer code. So it did on any cluster, once 64 other releases had been deployed. After a hotfix, every cluster was judged by the first one's needs. With ten own artifacts, a rollback of two generations was refused.

**Cause.** `sameCode` and `firstVintage` read one cluster's step, other rules read the common spec, `App.Deployed` forgot, and the retention counted releases.

**Fix.** A cluster's own step and `SpecOn` decide. A generation that it was not in is judged by one cluster of each processor. What leaves `Deployed` gets a key on disk: to delete that shortcut would read every cluster's past for each new release. The retention counts deploys.

**Cost.** The ground keeps more releases of an app that has several in each deploy. Under a leader on 4.0, such an app may get an `expire` entry in the audit log each half hour, until its next deploy.

**Test.** `TestAClusterGetsTheSameIntentsAloneFirstOrLast`, `TestOldCodeMeetsNoNewerNeedHoweverManyReleasesCameBetween`, `TestTheRetentionCountsDeploysAndNotTheirReleases`, `TestNoClusterSpeaksForAnotherInTheLedger`.
