# What a failed release added kept its revert from ever being ready

**Found** by the third tester of the clients (find 12), with a NetworkPolicy that denied all, and with a workload that used up a quota. The app stayed down, and a rollback failed too.

**Cause.** Pruning waited for readiness, which waited for pruning. Only the kinds that refuse writes went first.

**Fix.** The last good version, when it has come back and is not ready after a third of the deadline, prunes as if it were. No other version can need those objects, since there is none to go back to. A list of the kinds that can block would never be whole. Pruning at once would stop a failed release that still serves while the good one starts.

**Cost.** Such a revert takes that third longer. One that is merely slow loses the failed release's own objects before it is ready. A new release that leaves the object out is still blocked by it after a held failure, until a rollback.

**Test.** `TestARevertThatIsNotReadyPrunesAllTheSame`.

**Checked** by a second reader. `checked` fails without the pruning in a check, and `hooked` without that before a hook.
