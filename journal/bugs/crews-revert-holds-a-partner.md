# The crew's revert of one app held the next deploy of another

**Found by** a tester of the fix for [groups](group-stays-when-the-next-commit-fails.md). The ground had not heard of the revert.

**Cause.** The deploy took a place in the earlier group, and a reverted member counted as not begun.

**Fix.** It does not wait for a member of an earlier change that the crew has reverted.

**Cost.** None.

**Tests.** `TestTheCrewsRevertOfOneAppHoldsNoLaterDeployOfItsPartner`.
