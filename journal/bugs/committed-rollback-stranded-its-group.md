# After a rollback by hand and its commit, the rest of the group never ran

**Found by** a tester of pipelines, with no fault. One app of a commit failed, was rolled back by hand, and was then taken back in the files. An app that had been reverted for it, or that waited for it, stayed on its old release while `apply` said `unchanged`.

**Cause.** The failed app no longer differed from its file, and only a deploy counted as its successor.

**Fix.** A rollback counts as a successor. An app that waits for a generation which was taken back is `Difference.Stranded`, and is sent again if the same directory describes the other app as it now is.

**Cost.** None.

**Test.** `TestACommittedRollbackLetsTheRestOfItsGroupGoOn`.
