# `apply --prune` removed an app that another directory had applied

**Found by** the tester of clients and connectors, with no fault. `prod/web.yaml` and `staging/web.yaml` targeted different clusters. Applying one with `--prune` removed the app from the other's, even with `--set`.

**Cause.** An app had one claim, so the last set to apply it inherited every cluster. Reading the code showed three more ways to the same end:

- Without `--set`, a file's name alone put a directory in a set, so `staging/` passed for a new checkout of `prod/`.
- A single file always joined the set of its app.
- Two repositories that a pipeline checked out in one place shared the set that is named after it.

**Fix.** An app has a claim for each set, and a cluster belongs to the set that targeted it last. A file counts towards a set only if it shares a cluster with its claim, or lies in the same place. A directory with no file of its place's set begins another, and says how to prune the first. An archive's claimed release is believed only from a claim that covers every target.

**Cost.** A directory whose files were all replaced at once, or all moved to other clusters in a new checkout, prunes too little until it is given `--set`. Each apply also lists the clusters. The ledger stores a list of claims for each app; 7496711 has none.

**Tests.** `TestPruneSparesAnAppThatAnotherSetHasOnOtherClusters`, `TestASetThatTakesAClusterLeavesTheOthersToTheirSet`, `TestTwoRepositoriesInOnePlacePruneOnlyTheirOwn`.

**Two more, from the same tester.** A claim kept a cluster from which the app had been removed by hand, so a later deploy by hand was pruned. The ledger now drops the cluster with the removal (`TestARemovalEndsASetsClaimToItsCluster`). And a valid app file inside another app's artifact was deployed; it is now passed over, with a note (`TestAnAppFileInsideAnotherAppsArtifactIsPassedOver`).

The fix's tester found that one file in common still joined two directories. A directory in a new place now joins a set only with over half of its files, and never if the set has one of its files on other clusters alone (`TestFilesInCommonDoNotMakeOneSetOfTwoDirectories`).

That fix's tester showed that no rule on files alone is right both ways. Two files in common still joined two directories, and a fresh checkout that moved one app was silently taken for a new one. Where the files leave that doubt, `--prune` is now refused until `--set` settles it (`TestPruneAsksWhichSetANewDirectoryIsWhereItCouldBeEither`). Without `--prune` such a directory begins a set of its own, and says so, since the next tester showed that joining only put the harm off.

A directory that holds only copies of most of another's files cannot be told from a commit that deletes the rest, and it pruned them. So nothing is now pruned from a new place without `--set`: the command is refused, and names the set (`TestADirectoryWithOnlyCopiesOfAnothersFilesPrunesNothing`). Reading for that fix showed the reverse too: a copy with a further app or cluster joined the set, and the original then pruned the addition. Such a copy now begins its own set (`TestWhatACopyOfADirectoryAddsIsNotPrunedByTheOriginal`). The cost is that a pipeline which checks out afresh must give `--set` to remove anything, and without it unpacks its archives again whenever it adds an app.
