# A failed upgrade ran a finished Pod again

**Showed** to a tester of the clients, with no fault.

**Cause.** The Pod named a claim that the new workload needed, so it was pruned at once to make room. The revert made it again.

**Fix.** A Pod that has ended is in nothing's way.

**Cost.** None.

**Test.** `TestWhatAnEarlierVersionHasLeft/seeded`.
