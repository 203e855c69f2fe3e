# An undo gave a user one of two Files before the other

**Found by** a tester of the core, on real processes and with no fault. The crew held one of them.

**Cause.** Only the rollback that was saved second named the other.

**Fix.** Each names the other.

**Cost.** None.

**Tests.** `TestTwoFilesThatAreUndoneTogetherEachWaitForTheOther`.
