# `rollback --change` skipped an app that had returned to its last good release

**Found by** a tester of gates, with no fault. The app kept the commit's release, and what it needs was taken back.

**Cause.** A step that leaves the release to the cluster has no origin, which read as "undone already".

**Fix.** The app is skipped only if a report shows that it went back past the change. Otherwise the undo is refused.

**Cost.** None.

**Test.** `TestAReturnToLastGoodIsNotTakenToHaveUndoneAChange`.
