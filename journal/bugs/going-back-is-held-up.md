# Going back waited for a long proof, or for a machine that kept rebooting

**Who found it.** The tester of [the rule for stops](../when-an-instance-may-stop.md), on real processes. The first three were new with that rule.

| How it showed | Cause | Fix |
|---|---|---|
| A revert or a deploy never went on, while one machine rebooted every 95 s | Each reboot renewed the wait for it | A machine is waited for twice in a row, and then not until it has stayed up for an hour |
| A revert with `maxSurge` kept the failed release on its last machine for all of `minHealthy` | `GoesBack` did not see a failed stand-in | It does |
| So did a rollback, on a new agent under controllers of 4.0 | The agent waited for a field that 4.0 never sends | The field now asks for the long proof |
| A rollback to fewer replicas left the bad release's others for all of `minHealthy`. 4.0 did so too | Those stopped only once every seat was proven | A brief proof is enough |

**What it costs.** While a machine keeps going down, a rollout may have one replica fewer than `maxUnavailable` allows, as in 4.0.

**What is left.** An agent that restarts during a surge's rollback keeps the old instance for the whole proof, as in 4.0.

**Tests.** `TestGoingBackWaitsOutNoLongProof`, `TestAMachineThatKeepsRebootingHoldsNoRolloutUp`. Only the tester's case runs the mixture with 4.0.
