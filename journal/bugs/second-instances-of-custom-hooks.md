# Three more ways in which a custom hook lost work

**Showed** to the tester of the second round of fixes to Kubernetes, on a real API server. That tester also proposed the fix.

| What happened | Cause | Fix |
|---|---|---|
| Beside a slow backup, a rollback ran only its first Job. 4.0 ran both | The wait for custom hooks began again for each Job | It runs for the whole event |
| An upgrade deleted an install's import at work | The exception for standing hooks had reached the check before a deletion | Only other hooks and a removal pass over one |
| A removal deleted its last backup at work, if that said `Ready` | `Ready` marked it as a server | Not for one that the removal made |

**Tests.** `TestARollbackRunsEachOfItsJobsBesideASlowBackup`, `TestAnUpgradeThatDropsAnInstallsHookLeavesItWhileItWorks`, `TestARemovalWaitsForALastBackupThatSaysItIsReady`.
