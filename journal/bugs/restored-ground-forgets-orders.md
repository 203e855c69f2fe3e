# A restored ground acted as if what it had lost had never been sent

**Found by** a tester who worked as an operator, on real processes. Each showed in three runs of three, and not without the restore.

| After a restore | Cause |
|---|---|
| A deploy carried out a purge that had been paused since the backup, and the data was deleted | Its `LastPurge` counted as a resumption |
| A purge that was staged since the backup deleted the data, although a newer generation had arrived before its time | Only the ledger's steps were withdrawn |
| A required generation that waited on the cluster was skipped | An `After` below it counted as a waiver |
| `--release running` and `rollback` went to an older release than they should, and `apply` said "unchanged" | They read only the ledger's steps |

**Fix.** A deploy may be saved before the first report, so the first three are the cluster's to get right. An intent names its purge's revision, and only a later one ends a pause. It also names the numbers that the ledger may have lost, until the cluster is past them. For those the cluster applies the ground's rules itself: a removal that was replaced before its time is superseded, and a required generation goes first unless `--abandon` waived it. If that one is paused or lacks its release, status asks for a decision.

The ground remembers the newest lost generation that a report has shown. It refuses a rollback that would pass it without `--to`, and `--release running` unless the report names that release. `apply` counts the file as different.

The same tester then showed the first with no restore: a late copy of the deploy, from a relay or on media, ended the pause. The cluster had also made up a revision for the purge, which could tie with a pause that came next. It now uses the ground's.

**What is left.** A cluster on 7496711 ignores the new fields, and an unraised ledger names no lost numbers. A lost generation that reaches the cluster after a newer one has begun is too late.

**Cost.** Two more fields in an intent, about 30 bytes, and only after a loss or beside a purge. Those refusals.

**Tests.** `blank_test.go` in `cluster`, `ground` and `ground/ledger`.

## A wave opened over a pause that was lost

**Found by** a later tester of operators' work. A purge waited for its wave, and was paused or withdrawn on a later cluster after the backup. The restored ground opened that wave, and the data was deleted. A paused upgrade started in the same way.

**Cause.** After a restore every change of a step got a revision above any that may have been lost, the opening of a wave too. And where a wave had no gate, its pause changed nothing in the intent, so the cluster never had it.

**Fix.** An opening only counts one up from what the ledger remembers, so a cluster with a later order ignores it, whichever report comes first. Such a step gets no new gate either. A purge's pause or withdrawal is sent even while it waits for its wave, and the ground takes it over from a report.

**The fix's tester broke it** with a halt and a promotion. A halt must shut the gate whatever was lost, and so replaced the pause. It now also pauses the step, unless the cluster has reported since and has no later revision. Such a wave needs `rollout resume` as well as `promote` (`TestAHaltAndAPromotionEndNoPauseThatWasLost`).

**Cost.** After a restore, the earlier rollouts' later waves may open a round trip later. A cluster that had some other lost revision of a waiting wave may need `rollout resume`; its status says that it is paused. An order that never reached its cluster is lost with the ledger, as is the pause of an upgrade whose wave only the ground opens.

**Tests.** `TestARestoredGroundOpensNoWaveOverAnOrderThatItHasLost`, `TestARestoredGroundOpensAWaveThatNobodyHeldBack`.
