# A removal's dry run claimed to know more than it did

**Found by** reading the journal of the Kubernetes planner.

**How it showed.** `remove --dry-run` said that it "deletes" objects which were never made, and said nothing of a later release that it could not read.

**Cause.** The ground reads manifests, and gave each the same weight.

**Fix.** Hooks, Jobs that expire, and the objects of an unfinished upgrade are listed with "if it is there". So are those of the release before, while a probation or a group may have kept them. A release that cannot be read is named.

**Cost.** None. The inventory is still not reported, so an older object that pruning could not delete is named only by `status`.

**Test.** `TestARemovalsDryRunSaysWhatItCannotKnow`.
