# The ground's answer revived a lifted hold, and left a reverted release

**Showed** to a tester of the fix for takeovers.

**Cause.** The missed holds were added whole, also one that the crew had lifted since. And a floor tells only of its newest generation, so a failed fix hid the revert before it.

**Fix.** An override notes the holds that it knew of, and those are not added again. A site drops its last good release if the ground, having seen further, names an older one.

**Cost.** None.

**Test.** `TestTheGroundsAnswerBringsBackNoLiftedHoldAndNoRevertedRelease`.
