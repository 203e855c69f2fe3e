# A newer deploy deleted a migration in mid-run

**Found** by reading, and shown on a real control plane: a generation that displaced another deleted its running hook at once, to make its own of that name.

**Cause.** Helm deletes a hook before it makes the next, but also refuses an upgrade during another. Here the newer one goes ahead.

**Fix.** An install or upgrade hook waits a third of the deadline for one that has begun. A wait with no end would keep out the release that mends a hung hook.

**Cost.** That wait counts against the deadline. A hook that takes longer is still deleted, and a rollback's or a removal's hook of that name does not wait.

**Still open.** Nothing tells a slow hook from a hung one, so any bound deletes some, and none keeps out the mending release. Running both at once, under two names, would have two migrations on one database. Neither was built.

**Tests.** `TestWorkAndDataThatAnotherObjectStandsFor`: `migrating`. `TestKnownBugsOfAKubernetesRollout`: `slow-hook`.

**Since then,** [the runtime has been rewritten](../kubernetes-plan.md), which says what became of all that is left open here.
