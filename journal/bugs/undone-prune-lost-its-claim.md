# An app whose move was undone and applied again ran on both sites

**Found by** a tester of pipelines, with no fault. `rollback --change` had brought it back to the old site.

**Cause.** The removal ended the set's claim, and its rollback did not give that back.

**Fix.** A pruning step keeps the claim, and its undoing restores it.

**Cost.** None.

**Test.** `TestUndoingAPruningGivesTheAppBackToItsSet`.
