# A removal's hook could not pull its image

**Showed** to the second tester of the clients. A chart's `pre-delete` backup, whose image was in the release, never ran. A purge then deleted the claim.

**Cause.** The agent dropped an app's releases when it was told to stop it, which is before the hooks. They also named the registry of the machine that had stored them, which may be down.

**Fix.** A withdrawal keeps its releases until it ends. The controllers keep the last good one while the app is being removed, and a machine that stands in fetches it. Each hook is pointed at the machine that runs it. A release that cannot be had holds up no removal.

**Cost.** A field each in the record, the order and the slot. A removal first checks or fetches one release.

**Tests.** `TestTheMachineThatCarriesOutARemovalHasItsHooksImages`, `TestARemovalGoesOnWithoutAReleaseThatCannotBeFetched`, `TestHooksAndJobs/elsewhere`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
