# A rollback made no backup if the last said that it was ready

**Found** by the tester of [the fix that caused it](custom-hooks-of-rollbacks-and-removals.md). No release had it.

**Showed.** An upgrade's `Backup` hook said `Ready` while its pod had 20 s of work left. A rollback updated it in place, made no backup of its own, and ran the down migration beside the old one.

**Cause.** `Ready` alone made a hook count as one that serves, and so as one that would never end.

**Fix.** If all its workloads are meant to end, a rollback waits for them as long as for any custom hook. Only then does it update the hook in place.

**Cost.** A rollback waits up to a sixth of its deadline for a server whose pods are never restarted. The fix had no tester.

**Test.** `TestARollbackMakesItsOwnBackupThoughTheLastSaysItIsReady`.
