# The news of a shared alert was lost with the leader

**Showed** to a tester of clients. An alert joined one that 22 clusters shared, and ended. The leader restarted within the minute, and no webhook heard of it.

**Cause.** What waited for the shared alert's next post was only in the leader's memory.

**Fix.** The ledger keeps it, and each look reads it from there.

**Cost.** One more write for each alert that waits.

**Test.** `TestAnAlertThatJoinedASharedOneOutlivesTheLeader`.
