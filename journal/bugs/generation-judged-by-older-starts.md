# A generation was judged by starts that were not its own

**Showed as** `mended-generation-is-judged-afresh`, `old-crashes-do-not-fail-a-new-generation`, `hung-instance-is-restarted-after-an-agent-restart` and `failing-check-shows-its-cause`.

**Cause.** An agent kept exits and proofs in memory, by version. A generation with the same release and settings inherited the failures, even if its hook had mended the cause. A new agent forgot that a survivor had been proven, and so never restarted it when it hung.

**Fix.** Once a rollout is past its hook, the leader tells each machine that has its version to judge it afresh, and ignores that machine's earlier failure. The agent stores the generation, so a new leader resets nothing. An instance from before can prove the generation. If it stays unhealthy it is restarted, and only that start can fail it. The last proven version is stored too. A proven instance that fails its check now says how, in status.

That order showed an older fault. An agent sent no news that equalled its last, and a new leader can number an order as the last one did, so the order was never answered and the rollout never settled (seed 82000690). A greeting now clears what was last told.

**Cost.** One more order for each such machine. An agent of 7496711 is not sent it, and behaves as before.

**Tests.** `internal/cluster/afresh_test.go`.
