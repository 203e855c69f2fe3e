# A node's log could stop it

**Showed as** `agent-with-a-stalled-log-blocks-no-rollout`, and as an agent that died of SIGPIPE when its log's reader went.

**Cause.** The loop wrote straight to standard error.

**Fix.** Every role logs through a queue, and catches SIGPIPE. A line is waited for only while the log keeps up.

**Cost.** Past 1 MiB of unread lines the rest are dropped, and the log says how many.

**Tests.** `internal/node/logs_test.go`.
