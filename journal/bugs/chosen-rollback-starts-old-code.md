# A rollback whose hook failed started the old code anyway

**Found by** a tester of histories of commands, on real processes, and then by the search (`hooks: staged deploy deliver rollback`).

**It showed** where the cluster chose: the hook failed, and the old release started on the newer one's data. The hook was told its own release as the previous one. A rollback's hotfix went back past a release on probation that it did not undo. A cancellation resumed the probation that `--to last-good` had left.

**Cause.** `endProbation` made the target good before its hook had run, so the failure "reverted" to it. Returns, `--to last-good` and hotfixes each chose in their own way, and one took a release on probation for good.

**Fix.** `returnTo` chooses for all three. A chosen return then behaves as a named one.

**Cost.** None. The fix is in the cluster's program, so a site that runs 4.0 keeps the bug.

**Tests.** The search's `hook-previous`, `rest` and `return-` rules.
