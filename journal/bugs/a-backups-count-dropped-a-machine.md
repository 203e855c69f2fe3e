# A backup's count of machines dropped one that was added since

**Showed** to a tester of the fix for dropped machines. A plan or a raise during a restore made a stateful replica start empty.

**Cause.** Any new charter carried the backup's count, and a site now follows a lower one at once. The ground held its fleet back only if its own files were newer, and adding machines changes none of those.

**Fix.** After a restore, a fleet that has a count of machines spreads only once it has been applied.

**Cost.** Plans and secrets wait for `fleet apply`.

**Test.** `TestTheBackupsCountOfMachinesDoesNotSpreadBeforeTheFleetIsApplied`.
