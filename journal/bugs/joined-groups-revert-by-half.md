# Two groups that a commit had joined were reverted by half

**Found by** a tester of the core, on real processes and with no fault. The first commit's database stayed on its new release under code that had gone back.

**Cause.** An app looked for a culprit only in its own group, and passed over members that were merely reverted.

**Fix.** The search goes on through such a member's group.

**Cost.** None.

**Tests.** `TestAGroupRevertsWithTheCommitThatJoinedIt`.
