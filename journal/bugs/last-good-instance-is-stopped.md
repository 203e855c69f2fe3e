# A deploy, a surge, a drain or a revert stopped the instances that served

**Who found it.** The testers of 4.0, on real processes: `conceded/next-deploy-spares-the-last-good-replica` (K9), and six cases in `underway`. The search below found more of each.

| How it showed | Cause |
|---|---|
| The next deploy stopped the only good replica, and kept an unproven one | Any healthy instance counted, and the first machine to fetch had the turn |
| A surge with more replicas failed, and every old instance was stopped. So did a drain in a surge, and a revert after `restart` | `place` took a slot whose successor was down for one with nothing to lose |
| A failed rollback had already stopped the old instances of a surge | The agent took the first moment of health for enough |
| A revert or a drain stopped the last instance when an agent restarted. An upgrade did so while the other machine rebooted | A silent machine had no seat, and so lowered the budget |

**Fix.** [One rule for stops](../when-an-instance-may-stop.md). A permit also offers no other version that would end a stand-in.

**What it costs.** A deploy waits for the machine of an unproven instance to fetch the release. With no spare machine, a rollout, revert, restart or drain waits up to 130 s for a machine that has just gone silent, and a rollback up to 10 s. A rollback with `maxSurge` takes 20 s for each turn, and took 10. `Permit` has a new field.

**Tests.** `TestNoStopLeavesTooFewGoodInstances`, `TestHistoriesThatOnceStoppedAGoodInstance`.
