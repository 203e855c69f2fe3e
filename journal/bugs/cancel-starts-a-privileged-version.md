# A cancellation started a privileged version that had never run

**Showed** to a tester of roles, with no fault. A token that was refused `rollback --to` that version could cancel the deploy which had replaced it.

**Cause.** A cancellation was exempt as keeping what runs, but it can go back to a step that has not begun.

**Fix.** It is exempt only where it keeps what the cluster has reported. Below level 3 the proposer checks, since release 2.0 replays the command.

**Cost.** Behind a privileged deploy that is not yet reported, a cancellation needs `--privileged`.

**Test.** `TestACancellationStartsNoPrivilegedVersionThatHasNotRun`.
