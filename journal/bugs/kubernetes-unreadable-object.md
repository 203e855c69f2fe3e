# An object that could not be read stopped the deadline, and blocked the revert

**Found** by the tester of the Kubernetes fixes (finds 3 and 4), with a release that broke its own conversion webhook. If that hung, the generation never failed; [the fix for outages](outage-fails-a-release.md) had brought that in. If it failed, the revert never reached the operator that would mend it.

**Cause.** Any request with no answer was taken for an outage of the API server. And a rollout waited without end to read every object before it applied any.

**Fix.** A lack of an answer is an outage only if the inventory cannot be read either, in 5 s of its own. A custom object of the inventory that cannot be read is left for its turn, which comes after the workloads. A rollback waits for any other for a third of the deadline.

**Cost.** An outage of only some kinds counts against the deadline. A check in an outage can take 15 s. One more read of the inventory for each custom object.

**Test.** `TestAnObjectThatCannotBeRead`.
