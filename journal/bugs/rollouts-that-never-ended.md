# Rollouts that could not be ended, or took too much down

| Case | Cause | Fix |
|---|---|---|
| `required-rollout-with-no-machine-can-be-abandoned` | A required generation that had begun yielded to nothing | Once waived, it yields after 15 minutes with no progress |
| `release-that-keeps-crashing-gives-way` | Each proof cleared the agent's count of exits, and counted as progress | Only a machine's first proof is progress, and the third exit of a proven instance fails the rollout |
| `retiring-gives-up-a-hook` | A hook was given up only if its machine was also silent | The agent is told to stop it. If that takes over 130 s, it is given up anyway, as is an instance there that cannot be killed |
| `release-that-fells-machines-stops-spreading` | A silent machine handed its turn to the next | The log lists machines lost while trying an unproven version. At two, or `maxUnavailable` if more, no further machine gets it |
| `agent-restart-keeps-max-unavailable` | An adopted instance counted as down until its first check, if its agent had been away for over 10 s | The agent says that it has yet to check it |
| `old-replicas-heal-during-a-long-trial` | Old instances got no permit while a new one was being proven | They wait at most 130 s |

Failing a release that seems to fell machines was rejected: a rack's power cut would fail a good one. It waits, says why, and goes on when one of those machines proves it or is retired.

**Cost.** Two machines that fail by chance in one trial pause that rollout. [A release that fells a machine only after `minHealthy`](release-fells-machines-late.md) has its own rule. Exits after a proof are counted by the leader, and a new one starts from none.

**Tests.** `cluster/ending_test.go`, `TestAnInstanceWhoseAgentWasLongAwayIsNotReplacedOutOfTurn`.
