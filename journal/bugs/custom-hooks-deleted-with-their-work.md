# Custom hooks were deleted at work, and with their claims

**Found** by a tester, against a real API server (`presumed` 2, 3 and 9).

**Showed.** `hook-succeeded` deleted a Backup with the claim that it owned, or with its pod at work. A removal deleted its own last backup in the moment that it made it. A hook that owned its pod through a Task was deleted by the next deploy.

**Cause.** Five places deleted, each with some of the checks. "At work" knew only Jobs and Pods, and one level of owners.

**Fix.** `destroy` is the one way to delete. A custom hook is at work by the workloads under it, at any depth, or by its status. A removal waits for it, runs it again if it fails, and leaves it until a purge. Snapshots are kept from their owner as claims are. See [the design](../custom-hooks.md).

**Cost.** Up to 5 s for each one-off custom hook whose operator shows nothing, and 30 s in a removal. The next hook waits for one that is at work.

**Tests.** `TestNoWayOfDeletingAHookLosesItsWork`, `TestARemovalWaitsForItsLastBackupAndLeavesIt` and `TestEveryDeletionGoesThroughOneCheck`.
