# Mended weights came without their vocabulary

**Found by** a tester of what runs and when, with no fault. Both had failed in one commit, and the next changed only the weights.

**Cause.** Both were blamed, and only a blameless app was sent again.

**Fix.** Files that fail in a group with other Files are sent again once another of that group changes.

**Cost.** Bad Files may be tried once more.

**Tests.** `TestFilesThatFailTogetherAreBothSentAgain`.
