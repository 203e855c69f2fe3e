# A late deploy, rollback or purge still acted in a freeze

**Found by** two testers of the fix for [late upgrades](late-rollout-runs-in-a-freeze.md), on real processes.

**It showed** where a generation had begun while its machine was off, and the machine returned in a freeze. A rollback or a purge went on. And if the running release was on probation, `rollback --break-freeze` or a hotfix started the late deploy, with its migration.

**Cause.** Rollbacks and removals were left out on purpose, though one that is saved in a freeze waits. And `keptOut` asked whether anything later than the last good release had run, which a release on probation has.

**Fix.** Each generation outside a group asks the calendar until its first act. For a removal that is its first order to any machine. `Record.Unplaced` says that a deploy has changed nothing, whatever ran before it.

**Cost.** One stored field, and one more write in the cluster's log for a deploy that follows a probation or interrupts a rollout. A late rollback keeps the bad release until it is repeated with `--break-freeze`, as status says.

**Tests.** `TestLeaveToBreakAFreezeStartsNoLateDeployInAProbation` and `TestARollbackOrAPurgeThatCouldDoNothingInTimeWaitsForTheFreeze`.
