# A front stayed on new code when its backend went back to before both

**Found by** a tester of what runs and when, with no fault. The next commit replaced the backend on probation, and failed.

**Cause.** A deploy took a member's place only beside partners that had not been reported begun.

**Fix.** It does so until that member has passed.

**Cost.** If the partner has been reverted unknown to the ground, the deploy waits until that is sent again.

**Tests.** `TestTheNextCommitTakesThePlaceOfAMemberOnProbation`.
