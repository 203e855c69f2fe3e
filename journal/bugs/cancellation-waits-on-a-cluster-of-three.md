# A cancellation waited for its group on a cluster of 3.0

**Found by** a tester of the fix for [pairing](code-runs-on-another-commits-files.md).

**Cause.** A cancellation now keeps its group, and 3.0 has any intent wait for that.

**Fix.** The group of a rollback is sent in a field that 3.0 skips.

**Cost.** A cluster of 3.0 drops the group, as it always did.

**Tests.** `TestGoingBackToACommitThatWaitsKeepsItsGroup`.
