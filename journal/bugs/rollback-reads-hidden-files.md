# A rollback gave code Files that its caller may not view

**Showed** to a tester of roles, with no fault. `deploy` of the old file was refused, and `rollback` was saved.

**Cause.** The check of `uses` stood apart from `CheckPrivilege`, and was given only the empty spec of a rollback.

**Fix.** `CheckPrivilege` has it, for deploys, `apply` and rollbacks alike.

**Cost.** Such a rollback needs a viewer of the Files. `--to last-good` does not.

**Test.** `TestNoWayRoundGivesCodeTheFilesOfAHiddenApp`.
