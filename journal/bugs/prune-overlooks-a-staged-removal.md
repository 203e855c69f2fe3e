# `apply --prune` left an app whose removal was staged

**Found by** a tester of the clients. The file was deleted, `--prune` said "0 removed", and the app ran on until the staged time.

**Cause.** The ledger took any newest removal for done, so the set's claim ended when that was saved.

**Fix.** A claim lasts until the removal comes into effect. `--prune` so removes the app at once, and a removal that is paused or taken back leaves the app in its set.

**Cost.** Pruning supersedes a staged removal. If that was a purge, the data is kept.

**Test.** `TestAClaimLastsUntilARemovalComesIntoEffect`.

**A bug of that fix,** which a tester suspected, and a test of the ledger then showed. With a deploy staged by hand to follow the removal, the newest generation was no removal, so the claim never ended, and `--prune` removed that deploy. The claim was then ended when such a deploy was saved.

**A bug of that one,** found by the tester of the ground's fixes. A rollback withdrew both the removal and the deploy, and the app ran on in no set. The claim now records the removal that a deploy follows, and the rule is one: it loses the cluster unless that removal is held back. That costs a field in the claim's record. The same test has these cases, with `TestWhatAnApplyDoesToAClaimWhileAReturnIsStaged`.
