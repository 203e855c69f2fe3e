# A rollback left out its Jobs behind a hook that serves, and a removal deleted its post-delete backup

**Found** by the testers of the fixes to custom hooks.

**Showed.** A custom hook with `before-hook-creation` owned a lasting pod. The rollback waited for that to end until its hooks were dropped, and said `running` with no down migration. A removal deleted the `post-delete` Backup that it had just made, at work. And after a slow first Job, a rollback's migration started at once beside its own short Backup.

**Cause.** Only a refusal to remake a hook had the way out of updating it in place, and a wait with no end had none. Three rules knew a removal's hook by `pre-delete` alone. The wait for custom hooks was counted from the start of the event.

**Fix.** A way back or a hotfix updates in place a hook that serves. One function says what a removal has made. Each custom hook is waited for from its own start, for half of the time that is then left.

**Cost.** The object of a custom `post-delete` hook stays until a purge, as a `pre-delete` one does, unless its policy is `hook-succeeded`.

**Tests.** `TestARollbackRunsItsJobsBehindAHookThatServes`, `TestARemovalWaitsForALastBackupThatSaysItIsReady` and `TestARollbackWaitsForItsOwnBackupAfterASlowJob`.
