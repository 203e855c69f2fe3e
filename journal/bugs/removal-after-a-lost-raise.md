# A restored ground could send a raised cluster's agents back to 7496711

**Showed** to the second tester of operators' work. A backup from before `levels raise` was restored, and `lodestar` was removed from the cluster. Its controllers refused to go back, its agents did not, and nothing could begin there again.

**Cause.** Only the ground guarded against that, by a record that the restore had lost. An agent's trial asked for no level.

**Fix.** It asks for the level that the agent has noted. The ground refuses the removal if the cluster has shown a level whose raising it has no record of, or if it is in doubt.

**Cost.** After a restore, removing `lodestar` from an upgraded cluster of the first level takes `fleet apply --keep-levels` first.

**Tests.** `TestAnAgentsTrialAsksForItsClustersLevel`, `TestALedgerThatMayHaveLostARaiseRemovesNoUpgrade`.
