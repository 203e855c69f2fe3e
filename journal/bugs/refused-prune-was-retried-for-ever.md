# `apply --prune` asked again without end after a refusal

**Found by** a tester of clients, with no fault. The commit deleted an app whose failure had reverted its group, and which another app needed.

**Cause.** The reverted app was sent along though it did not differ, so `savedMeanwhile` took every refusal for another pipeline's success.

**Fix.** That needs each app to have gained a generation.

**Cost.** None.

**Test.** `TestARefusedPruneOfAGroupsFailureEnds`.
