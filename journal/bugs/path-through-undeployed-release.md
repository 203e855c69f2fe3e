# A cluster built releases that were never deployed to it

**Found by** a tester of deliveries.

**How it showed.** A canary got a release with a private file, or with a log of 30 MB, and then one without it. Only the second was deployed to another site. That site was sent both of the canary's patches with their keys. It had the file in the clear, or filled its disk and never ran the release.

**Cause.** `cheapest` led through any patch in the catalogue, whatever release it built.

**Fix.** `mayPass` lets a path lead only through releases that were deployed to that cluster. The ledger's history answers for the generations that a demand leaves out. Sending ahead follows the same rule, so a later prospect replaces the earlier one's patch.

**Cost.** A cluster that skips a canary's release needs a patch of its own, which is one more build. What was sent ahead for a release that is never deployed there is wasted, within the old bound of 12 patches and twice the release's size.

**Test.** `TestClustersSharePatchesOnlyThroughReleasesThatEachWasDeployed`, `TestAReleaseThatWasOnlySentAheadIsNotBuiltOnTheWayToALaterOne`.
