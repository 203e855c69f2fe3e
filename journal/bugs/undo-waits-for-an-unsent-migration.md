# An undo waited for a migration that was never sent

**Found by** its developer, while trying another fix on real processes. Two commits were saved out of contact, and the second was undone.

**Cause.** The second migration had superseded the first, and an undo leaves jobs alone.

**Fix.** A return to a commit that has yet to run has its partners' releases sent after all.

**Cost.** Those releases cross the link.

**Tests.** `TestGoingBackToACommitThatWaitsSendsItsMigration`.
