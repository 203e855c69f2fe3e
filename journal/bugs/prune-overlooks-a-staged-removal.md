# `apply --prune` left an app whose removal was staged

**Found by** a tester of the clients. The file was deleted, `--prune` said "0 removed", and the app ran on until the staged time.

**Cause.** The ledger took any newest removal for done, so the set's claim ended when that was saved.

**Fix.** A claim lasts until the removal comes into effect. `--prune` so removes the app at once, and a removal that is paused or taken back leaves the app in its set.

**Cost.** Pruning supersedes a staged removal. If that was a purge, the data is kept.

**Test.** `TestAClaimLastsUntilARemovalComesIntoEffect`.

**A bug of that fix,** which a tester suspected, and a test of the ledger then showed. With a deploy staged by hand to follow the removal, the newest generation was no removal, so the claim never ended, and `--prune` removed that deploy. The claim now ends when such a deploy is saved, as it does with a removal that is due. If the deploy is then taken back, the app is in no set until its file is applied again. The same test has these cases.
